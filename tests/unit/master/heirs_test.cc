#include "master/core/membership/heirs.h"

#include <gtest/gtest.h>

#include "master/core/membership/fleet_state.h"
#include "master/core/shard_state/shard_state.h"
#include "protocol/timing.h"

namespace poolkv::master {
namespace {

using protocol::EventKind;
using protocol::PoolId;
using protocol::WriteOutcome;

// The root and one shard, with a pinned value on the owners a and b.
class HeirsTest : public testing::Test {
 protected:
  static constexpr Digest kValuesKey{1, 2};
  static constexpr PoolId kPoolOfA{11};
  static constexpr PoolId kPoolOfB{12};

  HeirsTest() {
    root_.raise_format(Format::k11);
    order(SetSecret{{1, 2}});
    a_ = start("a", kPoolOfA);
    b_ = start("b", kPoolOfB);
    c_ = start("c", PoolId{});
    value_ = {a_, 1};
    apply(protocol::Put{{kValuesKey, value_}, {a_, b_}, /*pin=*/true});
  }

  Effect apply(const ShardCommand& command) {
    return shard_.apply(index_ = successor(index_), command);
  }
  void order(const RootCommand& command) {
    root_.apply(index_ = successor(index_), command);
    apply(root_.roster());
  }
  Incarnation start(const std::string& name, PoolId pool, const std::string& machine = "") {
    const protocol::OwnerIdentity identity{
        .name = name, .machine = machine.empty() ? name : machine, .nonce = raw(index_)};
    order(protocol::Register{identity, latest_[name], pool});
    return latest_[name] = root_.facts().newest;
  }
  void finish(Incarnation heir, PoolId pool) {
    order(SetPool{heir, {.id = pool, .has_reclaimed = true}});
  }
  bool reclaims(Incarnation heir) { return !apply(Inherit{kValuesKey, value_, heir}).refused; }
  bool is_lost() { return apply(Lose{kValuesKey}).event == EventKind::kLoss; }
  protocol::Holders holders() const { return shard_.records().find(kValuesKey)->holders; }

  FleetState root_;
  ShardState shard_;
  LogIndex index_{};
  std::map<std::string, Incarnation> latest_;
  Incarnation a_{};
  Incarnation b_{};
  Incarnation c_{};
  WriteId value_;
};

TEST_F(HeirsTest, AnHeirTakesItsPredecessorsPlaceOnce) {
  const Incarnation heir = start("a", kPoolOfA);
  EXPECT_EQ(shard_.missing_copies(), 1);
  EXPECT_TRUE(reclaims(heir));
  EXPECT_TRUE(reclaims(heir));
  EXPECT_EQ(holders(), (protocol::Holders{heir, b_}));
  EXPECT_EQ(shard_.missing_copies(), 0);
}

TEST_F(HeirsTest, TheKeepersPlaceOutlastsHeirsThatNeverReport) {
  root_.raise_format(Format::k13);
  const protocol::KeeperPlace place{.is_known = true, .socket = "/run/keeper", .folder = 7};
  order(SetPool{a_, {.id = kPoolOfA, .keeper = place}});
  const auto place_of = [&](Incarnation run) {
    const auto& members = root_.facts().members;
    return *std::ranges::find(members, run, &protocol::Member::incarnation)->pool->keeper;
  };
  EXPECT_EQ(place_of(start("a", kPoolOfA)), place);
  EXPECT_EQ(place_of(start("a", kPoolOfA)), place);
  EXPECT_FALSE(place_of(start("a", PoolId{13})).is_known);
}

TEST_F(HeirsTest, AValueThatHasEndedIsNotReclaimed) {
  const protocol::Put later{{kValuesKey, {c_, 1}}, {a_, b_}};
  apply(later);
  const Incarnation heir = start("a", kPoolOfA);
  EXPECT_FALSE(reclaims(heir));
  EXPECT_EQ(holders(), later.holders);
  apply(protocol::Delete{{c_, 2}, kValuesKey});
  EXPECT_FALSE(reclaims(heir));
  EXPECT_EQ(shard_.records().size(), 0);
}

TEST_F(HeirsTest, AnOwnerWithABadDiskSparesTheCopyOfASilentHolder) {
  root_.raise_format(Format::k12);
  const WriteId value{a_, 2};
  apply(protocol::Put{{kValuesKey, value}, {a_, b_}});
  order(SetHealth{.owner = b_, .silent = true});
  const Effect effect =
      apply(protocol::Evict{.key = kValuesKey, .value = value, .asker = a_, .spares_others = true});
  ASSERT_FALSE(effect.ended);
  EXPECT_EQ(effect.event, EventKind::kDroppedCopy);
  EXPECT_EQ(holders(), (protocol::Holders{protocol::kVacancy, b_}));
}

TEST_F(HeirsTest, NoOtherPlaceIsTaken) {
  start("a", kPoolOfA);
  EXPECT_FALSE(reclaims(c_));
  EXPECT_FALSE(reclaims(start("b", PoolId{})));
}

TEST_F(HeirsTest, ARunWithAnotherPoolIsNoHeirAndEndsTheWait) {
  start("a", kPoolOfA);
  start("b", PoolId{});
  EXPECT_FALSE(is_lost());
  EXPECT_FALSE(reclaims(start("a", PoolId{13})));
  EXPECT_TRUE(is_lost());
}

TEST_F(HeirsTest, APoolIsKnownThoughTheRootLastHeardThatItsKeeperHadGone) {
  order(SetPool{a_, {}});
  EXPECT_TRUE(reclaims(start("a", kPoolOfA)));
}

TEST_F(HeirsTest, TheSuccessorOfARemovedOwnerReclaimsNothing) {
  start("a", kPoolOfA);
  order(protocol::Order{protocol::Action::kRemoveOwner, "a"});
  EXPECT_TRUE(shard_.roster().is_gone(a_));
  EXPECT_FALSE(reclaims(start("a", kPoolOfA)));
}

TEST_F(HeirsTest, APinnedValueOutlastsEverythingButItsLastHeirsWord) {
  const Incarnation heir = start("a", kPoolOfA);
  EXPECT_EQ(apply(protocol::Disown{{b_, 1}, kValuesKey, value_}).event, EventKind::kBadCopy);
  const protocol::Put save{{kValuesKey, {c_, 1}}, {c_, b_}, /*pin=*/false, /*if_absent=*/true};
  EXPECT_EQ(apply(save).decided.outcome, WriteOutcome::kKeyTaken);
  order(SetHealth{heir, /*silent=*/true});
  EXPECT_FALSE(is_lost());
  finish(heir, kPoolOfA);
  EXPECT_TRUE(is_lost());
}

TEST_F(HeirsTest, EveryRunOfACrashLoopIsAwaited) {
  EXPECT_TRUE(reclaims(start("a", kPoolOfA)));
  for (size_t run = 0; run < kMostAwaitedRuns - 2; ++run) {
    start("a", kPoolOfA);
  }
  EXPECT_TRUE(reclaims(start("a", kPoolOfA)));
  for (size_t run = 0; run < 2 * kMostAwaitedRuns; ++run) {
    start("b", kPoolOfB);
  }
  EXPECT_EQ(root_.find(latest_["b"])->pool->awaited.size(), kMostAwaitedRuns);
  EXPECT_TRUE(reclaims(latest_["b"]));
}

TEST_F(HeirsTest, SoIsOneInTheMiddleOfALongerLoop) {
  root_.raise_format(Format::k12);
  EXPECT_TRUE(reclaims(start("a", kPoolOfA)));
  EXPECT_TRUE(reclaims(start("b", kPoolOfB)));
  for (size_t run = 0; run < 2 * kMostAwaitedRuns; ++run) {
    start("a", kPoolOfA);
    start("b", kPoolOfB);
  }
  ASSERT_FALSE(is_lost());
  EXPECT_TRUE(reclaims(latest_["b"]));
  EXPECT_TRUE(reclaims(latest_["a"]));
  EXPECT_FALSE(shard_.roster().is_degraded(holders()));
}

TEST_F(HeirsTest, CopiesStayOnDistinctMachines) {
  const Incarnation heir = start("a", kPoolOfA);
  start("b", PoolId{});
  EXPECT_FALSE(shard_.roster().can_replace(holders(), b_, heir));
  start("b", kPoolOfB, "a");
  apply(protocol::Put{{kValuesKey, value_ = {c_, 1}}, {c_, heir}});
  EXPECT_FALSE(reclaims(start("a", kPoolOfA, "c")));
}

TEST_F(HeirsTest, HeirsOnOneMachineWaitForFormat12AndThenCountAsOne) {
  const Incarnation first = start("a", kPoolOfA);
  const Incarnation second = start("b", kPoolOfB, "a");
  EXPECT_FALSE(reclaims(first));
  EXPECT_TRUE(shard_.must_wait({kValuesKey, value_, first}));
  EXPECT_FALSE(shard_.must_wait({kValuesKey, value_, c_}));

  Roster roster = root_.roster();
  roster.version = successor(roster.version);
  roster.format = Format::k12;
  apply(roster);
  EXPECT_TRUE(reclaims(first));
  EXPECT_TRUE(reclaims(second));
  EXPECT_EQ(shard_.roster().usable_copies(holders()), 1);
  EXPECT_EQ(shard_.doubled_values(), 1);
  apply(protocol::Adopt{{c_, 1}, kValuesKey, value_, second});
  EXPECT_EQ(shard_.doubled_values(), 0);
}

TEST_F(HeirsTest, AnOwnerThatShutsDownIsAwaitedUnlessItIsDrained) {
  const Roster& roster = shard_.roster();
  order(SetPool{a_, {.id = kPoolOfA, .is_shutting_down = true}});
  EXPECT_FALSE(takes_copies(*root_.find(a_)));
  EXPECT_TRUE(roster.is_shutting_down(a_));
  order(SetHealth{a_, /*silent=*/true});
  EXPECT_EQ(roster.patience_with(a_), protocol::kRepairAfterRestart);

  order(SetPool{b_, {.id = kPoolOfB, .is_shutting_down = true}});
  order(protocol::Order{protocol::Action::kDrainOwner, "b"});
  EXPECT_FALSE(roster.is_shutting_down(b_));
}

TEST_F(HeirsTest, TheOrderToReclaimDisksHoldsOnlyForTheHeirsOfItsTime) {
  const auto may_reclaim = [&](Incarnation one) { return root_.find(one)->pool->may_reclaim_disk; };
  const Incarnation heir = start("a", kPoolOfA);
  EXPECT_FALSE(may_reclaim(heir));
  order(protocol::Order{protocol::Action::kReclaimDisks});
  EXPECT_TRUE(may_reclaim(heir));
  EXPECT_FALSE(may_reclaim(start("a", kPoolOfA)));
  EXPECT_FALSE(may_reclaim(start("b", kPoolOfB)));
}

TEST_F(HeirsTest, RepairsWaitLongestForARestartThatIsKnownOf) {
  const Roster& roster = shard_.roster();
  order(SetHealth{a_, /*silent=*/true});
  order(SetHealth{c_, /*silent=*/true});
  EXPECT_EQ(roster.patience_with(a_), protocol::kRepairAfterCrash);
  EXPECT_EQ(roster.patience_with(c_), protocol::kRepairAfter);

  order(SetPool{b_, {.id = kPoolOfB, .is_restarting = true}});
  order(SetHealth{b_, /*silent=*/false});
  EXPECT_TRUE(roster.is_away(b_));
  EXPECT_EQ(roster.patience_with(b_), protocol::kRepairAfterRestart);

  const Incarnation heir = start("a", kPoolOfA);
  EXPECT_EQ(roster.patience_with(a_), protocol::kRepairAfterRestart);
  order(SetHealth{heir, /*silent=*/true});
  EXPECT_EQ(roster.patience_with(a_), protocol::kRepairAfterCrash);
  finish(heir, kPoolOfA);
  EXPECT_EQ(roster.patience_with(a_), Duration{});
}

}  // namespace
}  // namespace poolkv::master
