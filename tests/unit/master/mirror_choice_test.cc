#include "master/core/mirrors/mirror_choice.h"

#include <gtest/gtest.h>

#include <set>

#include "newest_format.h"
#include "protocol/timing.h"

namespace poolkv::master {
namespace {

using protocol::OwnerState;

constexpr size_t kShardsWithMirrors = 48;

// The mirrors' part of every shard's leader, among owners that answer at once.
class MirrorChoiceTest : public testing::Test {
 protected:
  struct Leader {
    Leader(GroupId shard, std::atomic<uint64_t>& loads) : shard(shard), loads(loads) {}

    void apply(const ShardCommand& command) {
      const Effect effect = state.apply(seen.last = successor(seen.last), command);
      feeds.on_applied(effect);
      choice.on_named();
    }

    GroupId shard;
    std::atomic<uint64_t>& loads;
    ShardState state;
    ChangeRing ring;
    CommitHistory history;
    TermSpan seen;
    FeedSizes sizes;
    ServingLeases leases{shard};
    RevocationTracker revocations{state, Time{}};
    MirrorFeeds feeds{{state, ring, history, seen, sizes, leases, revocations, loads}, Time{}};
    MirrorChoice choice{shard, kShardsWithMirrors, state, leases, feeds};
  };

  MirrorChoiceTest() {
    for (size_t shard = 1; shard <= kShardsWithMirrors; ++shard) {
      leaders_.emplace_back(static_cast<GroupId>(shard), loads_);
    }
  }

  Incarnation start(uint32_t machine, uint32_t zone = 0) {
    roster_.newest = successor(roster_.newest);
    roster_.entries.push_back({roster_.newest, OwnerState::kLive, machine, protocol::ZoneId{zone}});
    roster_.version = successor(roster_.version);
    return roster_.newest;
  }
  void start_fleet(uint32_t owners, uint32_t zones = 0) {
    for (uint32_t machine = 0; machine < owners; ++machine) {
      start(machine, zones > 0 ? 1 + machine % zones : 0);
    }
    pass(1s);
  }
  void set_state(Incarnation owner, OwnerState state) {
    const_cast<Roster::Entry*>(roster_.find(owner))->state = state;
    roster_.version = successor(roster_.version);
  }
  void restart(Incarnation owner) {
    const uint32_t machine = roster_.find(owner)->machine;
    std::erase_if(roster_.entries, [&](const auto& entry) { return entry.incarnation == owner; });
    start(machine);
  }

  void pass(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += MirrorChoice::kReviewInterval) {
      for (Leader& leader : leaders_) {
        step(leader);
      }
      notices_ = {};
    }
  }

  void step(Leader& leader) {
    std::vector<Digest> cleared;
    std::vector<Question> freed;
    if (leader.state.roster().version != roster_.version) {
      leader.apply(roster_);
    }
    for (const Roster::Entry& entry : roster_.entries) {
      if (!paused_.contains(entry.incarnation)) {
        const Route route{&notices_, LinkId{1}, kNewestFormat};
        const Time renewed = now_ - since_renewal_[entry.incarnation];
        leader.leases.open(entry.incarnation, Epoch{1}, route, renewed, cleared);
        leader.leases.extend(entry.incarnation, renewed);
      }
    }
    leader.leases.expire(now_, cleared);
    if (const std::optional<NameMirrors> command = leader.choice.review(now_)) {
      leader.apply(*command);
    }
    for (Time now = now_; now < now_ + 30ms; now += 10ms) {
      for (const MirrorFeeds::Feed& feed : leader.feeds.feeds()) {
        if (!paused_.contains(feed.owner)) {
          leader.feeds.on_watch(feed.owner, {}, now);
          leader.leases.confirm(feed.owner, UINT64_MAX, cleared);
        }
      }
      leader.feeds.end_turn(now, cleared, freed);
    }
  }

  static const std::vector<Incarnation>& lineup_of(const Leader& leader) {
    return leader.state.lineups().present.mirrors;
  }
  size_t shards_of(Incarnation owner) const {
    return std::ranges::count_if(
        leaders_, [&](const Leader& leader) { return leader.state.lineups().names(owner); });
  }
  size_t most_shards() const {
    size_t most = 0;
    for (const Roster::Entry& entry : roster_.entries) {
      most = std::max(most, shards_of(entry.incarnation));
    }
    return most;
  }
  bool all_have(size_t mirrors) const {
    return std::ranges::all_of(
        leaders_, [&](const Leader& leader) { return lineup_of(leader).size() == mirrors; });
  }

  Time now_{1s};
  Roster roster_{.format = kNewestFormat};
  std::set<Incarnation> paused_;
  std::map<Incarnation, Duration> since_renewal_;
  std::atomic<uint64_t> loads_ = 0;
  Notices notices_;
  std::deque<Leader> leaders_;
};

TEST_F(MirrorChoiceTest, NobodyIsEnlistedBeforeTheUpgradeIsFinished) {
  roster_.format = Format::k12;
  start_fleet(3);
  EXPECT_TRUE(all_have(0));
  EXPECT_EQ(loads_, 0);
}

TEST_F(MirrorChoiceTest, OneMachineHasOneMirror) {
  start(1);
  start(1);
  pass(1s);
  EXPECT_TRUE(all_have(1));
}

TEST_F(MirrorChoiceTest, PairsAreInDifferentZonesAndEven) {
  start_fleet(12, /*zones=*/3);
  ASSERT_TRUE(all_have(2));
  for (const Leader& leader : leaders_) {
    EXPECT_NE(*roster_.find(lineup_of(leader)[0])->zone, *roster_.find(lineup_of(leader)[1])->zone);
  }
  EXPECT_LE(most_shards(), 9);
  pass(15s);
  EXPECT_EQ(loads_, 96);
}

TEST_F(MirrorChoiceTest, AFleetThatGrowsMovesEachTableOnce) {
  start_fleet(2);
  for (uint32_t machine = 2; machine < 600; ++machine) {
    start(machine);
    pass(machine % 20 == 0 ? 100ms : 0ms);
  }
  EXPECT_EQ(loads_, 96);
  for (int reviews = 0; reviews < 120; ++reviews) {
    const size_t before = loads_;
    pass(100ms);
    ASSERT_LE(loads_ - before, 4);
    ASSERT_TRUE(all_have(2));
  }
  EXPECT_EQ(most_shards(), 1);
  EXPECT_LE(loads_, 2 * 96);
}

TEST_F(MirrorChoiceTest, ARollingRestartLoadsFewTables) {
  constexpr uint32_t kOwners = 100;
  start_fleet(kOwners);
  for (uint32_t owner = 1; owner <= kOwners; ++owner) {
    restart(Incarnation{owner});
    pass(800ms);
    ASSERT_TRUE(all_have(2));
  }
  pass(11s);
  EXPECT_EQ(most_shards(), 1);
  EXPECT_LE(loads_, 96 + 3 * 96);
}

TEST_F(MirrorChoiceTest, TheFirstOwnerOfAFleetThatReturnsGetsNoTables) {
  for (uint32_t machine = 0; machine < 20; ++machine) {
    set_state(start(machine), OwnerState::kSilent);
  }
  for (uint32_t owner = 1; owner <= 20; ++owner) {
    restart(Incarnation{owner});
    pass(200ms);
  }
  pass(1s);
  EXPECT_TRUE(all_have(2));
  EXPECT_LE(most_shards(), 10);
}

TEST_F(MirrorChoiceTest, ADrainingMirrorStaysUntilItsSuccessorIsWhole) {
  start_fleet(8);
  set_state(Incarnation{1}, OwnerState::kDraining);
  for (int reviews = 0; reviews < 5; ++reviews) {
    pass(100ms);
    ASSERT_TRUE(all_have(2));
  }
  EXPECT_EQ(shards_of(Incarnation{1}), 0);
}

TEST_F(MirrorChoiceTest, AMirrorThatKeepsStallingIsTriedEverLessOften) {
  constexpr Incarnation kSlow{1};
  start_fleet(8);
  pass(10s);
  const size_t share = shards_of(kSlow);
  for (int stalls = 0; stalls < 60; ++stalls) {
    paused_ = {kSlow};
    pass(900ms);
    ASSERT_EQ(shards_of(kSlow), 0);
    paused_.clear();
    pass(1100ms);
    ASSERT_TRUE(all_have(2));
  }
  EXPECT_LE(loads_, 96 + 2 * 5 * share);
  pass(90s);
  EXPECT_EQ(shards_of(kSlow), share);
}

TEST_F(MirrorChoiceTest, AStallOfAllOwnersLoadsNothing) {
  start_fleet(3);
  paused_ = {Incarnation{1}, Incarnation{2}, Incarnation{3}};
  pass(1500ms);
  paused_.clear();
  pass(1s);
  EXPECT_EQ(loads_, 96);
}

TEST_F(MirrorChoiceTest, MirrorsThatLagNearlyAlikeAreBothKept) {
  start_fleet(3);
  since_renewal_ = {{Incarnation{1}, protocol::kRenewalInterval + 110ms},
                    {Incarnation{2}, protocol::kRenewalInterval + 90ms},
                    {Incarnation{3}, protocol::kRenewalInterval + 90ms}};
  pass(3s);
  EXPECT_EQ(loads_, 96);
}

}  // namespace
}  // namespace poolkv::master
