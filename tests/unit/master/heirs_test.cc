// What the root and a shard commit when owners with disks restart.
#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "base/codec.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/shard_state/shard_snapshot.h"

namespace poolkv::master {
namespace {

using protocol::Holders;
using protocol::WriteOutcome;

constexpr Digest kKey{1, 2};

class HeirsTest : public testing::Test {
 protected:
  HeirsTest() {
    commit(SetSecret{{1, 1}});
    a_ = start("a");
    b_ = start("b");
    value_ = put({a_, b_});
  }

  void commit(const RootCommand& command) {
    fleet_.apply(index_ = successor(index_), command);
    if (shard_hears_) {
      apply(fleet_.roster());
    }
  }
  void unheard(const std::function<void()>& changes) {
    shard_hears_ = false;
    changes();
    shard_hears_ = true;
  }
  Effect apply(const ShardCommand& command) {
    return shard_.apply(index_ = successor(index_), command);
  }

  Incarnation start(const std::string& name, uint64_t disk_bytes = kGiB, std::string machine = "") {
    machine = machine.empty() ? name : machine;
    commit(protocol::Register{{.name = name, .machine = machine, .disk_bytes = disk_bytes},
                              latest_[name]});
    return latest_[name] = fleet_.facts().newest;
  }
  void end_recovery(Incarnation heir) { commit(SetHealth{.owner = heir, .recovered = true}); }

  protocol::Value put(const Holders& holders, bool if_absent = false) {
    const protocol::Value value{kKey, {holders[0], ++sequence_}, 100, 7};
    apply(protocol::Put{.value = value, .holders = holders, .if_absent = if_absent});
    return value;
  }
  bool reclaims(Incarnation heir, const protocol::Value& value) {
    return apply(protocol::Reclaim{{heir, ++sequence_}, value}).decided.outcome ==
           WriteOutcome::kApplied;
  }
  bool adopts(Incarnation owner, Incarnation replaces) {
    return apply(protocol::Adopt{{owner, ++sequence_}, kKey, value_.id, replaces})
               .decided.outcome == WriteOutcome::kApplied;
  }
  bool is_lost_now() { return apply(Lose{kKey}).ended.has_value(); }
  Holders holders() const { return shard_.records().find(kKey)->holders; }

  FleetState fleet_;
  ShardState shard_;
  bool shard_hears_ = true;
  LogIndex index_{};
  uint64_t sequence_ = 0;
  std::map<std::string, Incarnation> latest_;
  Incarnation a_{};
  Incarnation b_{};
  protocol::Value value_;
};

TEST_F(HeirsTest, AValueOutlivesTheRestartOfAllItsHoldersAndMakesNoEvent) {
  const Incarnation a = start("a");
  const Incarnation b = start("b");
  EXPECT_FALSE(is_lost_now());
  EXPECT_EQ(shard_.under_replicated(), 1);
  EXPECT_TRUE(reclaims(b, value_));
  EXPECT_TRUE(reclaims(a, value_));
  EXPECT_EQ(holders(), (Holders{a, b}));
  EXPECT_EQ(shard_.under_replicated(), 0);
  EXPECT_EQ(shard_.events(), 0);
  EXPECT_TRUE(shard_.tombstones().empty());
}

TEST_F(HeirsTest, ACopyAwaitsRepairOnlyIfNoLiveHeirMayReclaimIt) {
  const Incarnation a = start("a");
  EXPECT_EQ(shard_.under_replicated(), 1);
  EXPECT_EQ(shard_.awaiting_repair(), 0);
  commit(SetHealth{.owner = a, .silent = true});
  EXPECT_EQ(shard_.awaiting_repair(), 1);
  commit(SetHealth{.owner = a});
  EXPECT_EQ(shard_.awaiting_repair(), 0);
  commit(SetHealth{.owner = b_, .silent = true});
  EXPECT_EQ(shard_.awaiting_repair(), 1);
  commit(SetHealth{.owner = b_});
  end_recovery(a);
  EXPECT_EQ(shard_.awaiting_repair(), 1);
}

TEST_F(HeirsTest, OnlyTheVeryValueIsReclaimed) {
  const Incarnation a = start("a");
  protocol::Value other = value_;
  ++other.id.sequence;
  EXPECT_FALSE(reclaims(a, other));
  ++(other = value_).size;
  EXPECT_FALSE(reclaims(a, other));
  ++(other = value_).checksum;
  EXPECT_FALSE(reclaims(a, other));
}

TEST_F(HeirsTest, NothingComesBackThatWasOverwrittenDeletedEvictedOrLost) {
  const protocol::Value overwritten = value_;
  const protocol::Value deleted = put({a_, b_});
  apply(protocol::Delete{{a_, ++sequence_}, kKey});
  const protocol::Value evicted = put({a_, b_});
  apply(protocol::Evict{kKey, evicted.id});
  const protocol::Value lost = put({a_, b_});
  apply(protocol::Disown{{a_, ++sequence_}, kKey, lost.id});
  apply(protocol::Disown{{b_, ++sequence_}, kKey, lost.id});
  const Incarnation a = start("a");
  for (const protocol::Value& value : {overwritten, deleted, evicted, lost}) {
    EXPECT_FALSE(reclaims(a, value));
  }
  EXPECT_EQ(shard_.records().size(), 0);
}

TEST_F(HeirsTest, AnHeirTakesOnlyItsOwnPredecessorsPlace) {
  start("c");
  start("a");
  EXPECT_FALSE(reclaims(start("c"), value_));
  EXPECT_FALSE(reclaims(b_, value_));
}

TEST_F(HeirsTest, ACopyThatWasDisownedOrReplacedIsNotReclaimed) {
  apply(protocol::Disown{{a_, ++sequence_}, kKey, value_.id});
  EXPECT_TRUE(adopts(start("c"), b_));
  EXPECT_FALSE(reclaims(start("a"), value_));
  EXPECT_FALSE(reclaims(start("b"), value_));
}

TEST_F(HeirsTest, AnIncarnationThatIsOnceGoneIsNeverAwaitedAgain) {
  end_recovery(start("a"));
  commit(protocol::Order{protocol::Action::kRemoveOwner, "b"});
  EXPECT_FALSE(reclaims(start("a"), value_));
  EXPECT_FALSE(reclaims(start("b"), value_));
  EXPECT_TRUE(is_lost_now());
}

TEST_F(HeirsTest, ARunWithoutADiskEndsTheWait) {
  start("a", 0);
  start("a");
  start("b");
  EXPECT_FALSE(is_lost_now());
  start("b", 0);
  EXPECT_TRUE(is_lost_now());
}

TEST_F(HeirsTest, ASilentHeirIsStillAwaitedButNotARemovedOne) {
  start("a", 0);
  commit(SetHealth{.owner = start("b"), .silent = true});
  EXPECT_FALSE(is_lost_now());
  commit(protocol::Order{protocol::Action::kRemoveOwner, "b"});
  EXPECT_TRUE(is_lost_now());
}

TEST_F(HeirsTest, ACrashLoopForgetsNoRunThatHasCopiesAndKeepsFewOthers) {
  for (int reclaim = 0; reclaim < 3; ++reclaim) {
    for (int crash = 0; crash < 100; ++crash) {
      start("a");
      start("b");
    }
    EXPECT_FALSE(is_lost_now());
    EXPECT_LE(fleet_.roster().awaited.size(), 2 * 4);
    EXPECT_LE(shard_.roster().awaited.size(), 2 * 5);
    EXPECT_TRUE(reclaims(latest_["a"], value_));
    EXPECT_TRUE(reclaims(latest_["b"], value_));
  }
}

TEST_F(HeirsTest, AShardThatMissesRostersStillKnowsWhomItAwaits) {
  start("b", 0);
  start("a");
  ASSERT_TRUE(reclaims(start("a"), value_));
  const auto crash_loop = [this] {
    for (int crash = 0; crash < 10; ++crash) {
      start("a");
    }
  };
  unheard(crash_loop);
  EXPECT_TRUE(reclaims(start("a"), value_));

  start("a");
  unheard([&] {
    end_recovery(latest_["a"]);
    crash_loop();
  });
  EXPECT_FALSE(reclaims(start("a"), value_));
  EXPECT_TRUE(is_lost_now());
}

TEST_F(HeirsTest, TheEndOfAnEarlierRecoveryDoesNotEndALaterOne) {
  const Incarnation first = start("a");
  const Incarnation second = start("a");
  end_recovery(first);
  EXPECT_TRUE(reclaims(second, value_));
}

TEST_F(HeirsTest, ARepairKeepsOffTheMachineOfAnHeirUnlessItTakesItsPlace) {
  const Incarnation a = start("a");
  EXPECT_FALSE(adopts(a, b_));
  EXPECT_FALSE(adopts(start("beside", kGiB, "a"), b_));
  EXPECT_TRUE(adopts(a, a_));
  EXPECT_FALSE(reclaims(a, value_));
  EXPECT_EQ(holders(), (Holders{a, b_}));
}

TEST_F(HeirsTest, ADiskThatHasMovedBesideAnotherCopyIsNotReclaimedFrom) {
  EXPECT_FALSE(reclaims(start("a", kGiB, "b"), value_));
  EXPECT_TRUE(reclaims(start("a", kGiB, "elsewhere"), value_));
}

TEST_F(HeirsTest, ADisownLeavesTheValueToAnHeir) {
  const Incarnation a = start("a");
  EXPECT_FALSE(apply(protocol::Disown{{b_, ++sequence_}, kKey, value_.id}).ended);
  EXPECT_TRUE(reclaims(a, value_));
}

TEST_F(HeirsTest, IfAbsentReplacesAValueThatIsAwaited) {
  const Incarnation a = start("a");
  put({a, b_}, true);
  EXPECT_NE(shard_.records().find(kKey)->value, value_);
}

TEST_F(HeirsTest, SnapshotsKeepWhoIsAwaited) {
  const Incarnation a = start("a");
  fleet_.restore(*decode<FleetState::Facts>(encode(fleet_.facts())));
  EXPECT_EQ(fleet_.roster().heir_of(a_), a);
  ShardSnapshot snapshot(shard_);
  shard_ = {};
  ShardRestoration restoration([&](ShardState& state) { shard_ = std::move(state); });
  for (Bytes chunk; snapshot.next(chunk);) {
    ASSERT_TRUE(restoration.add(chunk));
  }
  ASSERT_TRUE(restoration.finish());
  EXPECT_TRUE(reclaims(a, value_));
}

}  // namespace
}  // namespace poolkv::master
