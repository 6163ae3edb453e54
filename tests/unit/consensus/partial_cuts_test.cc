// Who leads where some links between masters stay down, and the others stay up.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

// Every master votes in both groups. Master 0 leads the root, and stands in for master 1,
// which leads the shard.
class PartialCutTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(fleet_->history().violation, ""); }

  void begin(int masters) {
    fleet_.emplace(1, masters, 2, masters);
    std::vector<int> voters(masters);
    std::iota(voters.begin(), voters.end(), 0);
    std::swap(voters[0], voters[1]);
    fleet_->place(kShard, voters);
    fleet_->set_writing(false);
    ASSERT_TRUE(fleet_->run_until([&] { return fleet_->is_settled(); }));
    fleet_->set_writing(true);
    fleet_->run(1s);
  }

  void cut_off(int master, const std::vector<int>& others) {
    for (const int other : others) {
      fleet_->cut(master, other);
      fleet_->cut(other, master);
    }
  }

  bool commits(Duration limit) {
    const size_t goal = fleet_->committed(kShard) + 20;
    return fleet_->run_until([&] { return fleet_->committed(kShard) >= goal; }, limit);
  }

  void expect_a_stand_in_to_stay() {
    fleet_->run(10s);
    const uint64_t terms = fleet_->total(&Counters::terms_led);
    fleet_->run(30s);
    EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
    EXPECT_TRUE(commits(1s));
  }

  void expect_the_groups_to_return() {
    fleet_->heal();
    fleet_->set_writing(false);
    EXPECT_TRUE(fleet_->run_until([&] { return fleet_->is_settled(); }));
  }

  // Master 1 loses the shard, and is then backed only with the help of a vote that comes too late.
  void begin_with_a_slow_reachable_voter() {
    begin(5);
    fleet_->set_writing(false);
    machine(2).sync_time = 900ms;
    cut_off(1, {3, 4});
    machine(1).is_paused = true;
    fleet_->run(2s);
    machine(1).is_paused = false;
  }

  uint64_t handovers_in(Duration span) {
    const uint64_t before = fleet_->total(&Counters::handovers);
    fleet_->run(span);
    return fleet_->total(&Counters::handovers) - before;
  }

  Fleet::Machine& machine(int master) { return (*fleet_)[master]; }

  std::optional<Fleet> fleet_;
};

TEST_F(PartialCutTest, AMasterThatReachesTheLeaderButNoQuorumIsHandedNothing) {
  for (const int masters : {4, 5, 7}) {
    begin(masters);
    for (int other = masters / 2; other < masters; ++other) {
      cut_off(1, {other});
    }
    expect_a_stand_in_to_stay();
    expect_the_groups_to_return();
  }
}

TEST_F(PartialCutTest, AMasterThatOnlyHearsAQuorumOrIsOnlyHeardByOneIsHandedNothing) {
  for (const bool hears : {false, true}) {
    begin(5);
    for (const int other : {2, 3, 4}) {
      hears ? fleet_->cut(1, other) : fleet_->cut(other, 1);
    }
    expect_a_stand_in_to_stay();
  }
}

TEST_F(PartialCutTest, AMasterWhoseQuorumNeedsAVoterThatHasYetToRejoinIsHandedNothing) {
  begin(5);
  fleet_->crash(1);
  fleet_->crash(2);
  fleet_->run(1s);
  fleet_->heal();
  cut_off(1, {3, 4});
  cut_off(2, {0, 3, 4});
  expect_a_stand_in_to_stay();
  expect_the_groups_to_return();
}

TEST_F(PartialCutTest, ALeavingLeaderPassesOverATransferTargetWithoutAQuorum) {
  begin(5);
  fleet_->place(kRootGroup, {1, 0, 2, 3, 4});
  fleet_->run(5s);
  cut_off(0, {2, 3, 4});
  fleet_->run(2s);
  machine(1).node->leave();
  EXPECT_TRUE(fleet_->run_until([&] { return fleet_->sure_leader(kShard) > 1; }, 100ms));
}

TEST_F(PartialCutTest, ATransferTargetWhoseVotesComeTooLateIsTriedEverMoreSeldom) {
  begin_with_a_slow_reachable_voter();
  EXPECT_THAT(handovers_in(60s), AllOf(Ge(1), Le(3)));
  machine(2).sync_time = {};
  fleet_->heal();
  EXPECT_TRUE(fleet_->run_until([&] { return fleet_->is_settled(); }, Fitness::kLongestHoldDown));
}

// Raft never tells it to take over.
TEST_F(PartialCutTest, ATransferTargetThatCatchesUpTooLateIsTriedEverMoreSeldom) {
  begin(3);
  machine(2).sync_time = 100ms;
  fleet_->place(kShard, {2, 1, 0});
  const auto handovers = [&] { return fleet_->total(&Counters::handovers); };
  int tries = 0;
  for (const Duration end = fleet_->elapsed() + 60s; fleet_->elapsed() < end;) {
    const uint64_t before = handovers();
    if (fleet_->run_until([&] { return handovers() > before; }, 1s)) {
      ++tries;
      machine(2).is_disk_stalled = true;
      fleet_->run(700ms);
      machine(2).is_disk_stalled = false;
    }
  }
  EXPECT_THAT(tries, AllOf(Ge(1), Le(6)));
}

TEST_F(PartialCutTest, ALeaderThatMustGoServesBetweenHandoversThatFail) {
  begin_with_a_slow_reachable_voter();
  fleet_->run(60s);
  machine(1).reach = 100;  // Callers reach no other.
  EXPECT_THAT(handovers_in(60s), AllOf(Ge(2), Le(24)));
  machine(2).sync_time = {};
  EXPECT_TRUE(fleet_->run_until([&] { return fleet_->sure_leader(kShard) == 1; }, 10s));
}

TEST_F(PartialCutTest, ALeavingLeaderTakesATransferTargetThatHasFailedIfThereIsNoOther) {
  begin(3);
  machine(2).is_disk_stalled = true;
  fleet_->place(kShard, {2, 1, 0});
  ASSERT_GT(handovers_in(1s), 0);
  machine(2).is_disk_stalled = false;
  fleet_->run(1s);
  const int leader = fleet_->sure_leader(kShard).value();
  ASSERT_NE(leader, 2);
  machine(1 - leader).node->leave();
  fleet_->run(100ms);
  machine(leader).node->leave();
  EXPECT_TRUE(fleet_->run_until([&] { return fleet_->sure_leader(kShard) == 2; }, 100ms));
}

TEST_F(PartialCutTest, ALeaderWhoseQuorumNeedsAFullDiskGivesWay) {
  begin(5);
  machine(0).disk.set_full(true);
  fleet_->run(3s);
  cut_off(1, {3, 4});
  EXPECT_TRUE(commits(3s));
  expect_a_stand_in_to_stay();
  expect_the_groups_to_return();
}

TEST_F(PartialCutTest, ALeaderWhoseFirstCommitNeedsAFullDiskGivesWay) {
  begin(5);
  fleet_->crash(1);
  fleet_->run(10s);
  fleet_->start(1);
  cut_off(1, {3, 4});
  ASSERT_TRUE(fleet_->run_until([&] { return fleet_->status(1).leads > 0; }));
  machine(0).disk.set_full(true);
  EXPECT_TRUE(commits(5s));
}

// It can still answer lookups, which no successor could.
TEST_F(PartialCutTest, ALeaderThatCannotCommitStaysIfNoOtherCould) {
  for (const int masters : {3, 5}) {
    begin(masters);
    for (int other = 2; other < 2 + masters / 2; ++other) {
      fleet_->crash(other);
    }
    machine(0).disk.set_full(true);
    EXPECT_FALSE(fleet_->run_until([&] { return fleet_->sure_leader(kShard) != 1; }, 20s));
  }
}

TEST_F(PartialCutTest, AFullDiskDoesNotMakeStarvedMastersChangeLeaders) {
  begin(5);
  machine(4).disk.set_full(true);
  fleet_->run(3s);
  const uint64_t handovers = fleet_->total(&Counters::handovers);
  for (int step = 0; step < 3000; ++step) {
    for (int master = 0; master < 5; ++master) {
      machine(master).is_paused = fleet_->random().below(16) != 0;
    }
    fleet_->run(20ms);
  }
  EXPECT_EQ(fleet_->total(&Counters::handovers), handovers);
}

// The root has left that behind, so it may name a master that has been removed, or lack a new one.
TEST_F(PartialCutTest, ALeaderWithAnOutdatedPlacementNeitherGivesNorTakesAVote) {
  for (const std::vector<int>& placed : {std::vector{1, 2, 4}, std::vector{1}}) {
    fleet_.emplace(1, 5, 2, 3);
    fleet_->place(kShard, {1, 2, 3});
    expect_the_groups_to_return();
    fleet_->set_writing(true);
    const std::vector<MasterId> voters = machine(1).node->voters(kShard);

    fleet_->outdate_placements(true);
    fleet_->place(kShard, placed);
    fleet_->run(10s);
    EXPECT_EQ(machine(1).node->voters(kShard), voters);
    EXPECT_TRUE(commits(1s));
    fleet_->outdate_placements(false);
    expect_the_groups_to_return();
  }
}

TEST_F(PartialCutTest, TheRootIsLentToAVoterThatReachesASuccessor) {
  begin(3);
  const MasterId predecessor = fleet_->id_of(2);
  fleet_->crash(2);
  machine(2).disk = {};
  cut_off(2, {0});
  fleet_->start(2);
  EXPECT_TRUE(fleet_->run_until(
      [&] { return fleet_->id_of(2) != predecessor && machine(2).node->caught_up(); }));
  expect_a_stand_in_to_stay();
  expect_the_groups_to_return();
}

TEST_F(PartialCutTest, SuchALeaderStillPassesAVoteOnToASuccessor) {
  fleet_.emplace(1, 6, 2, 3);
  fleet_->place(kRootGroup, {0});
  fleet_->place(kShard, {1, 2, 3});
  fleet_->set_writing(false);
  ASSERT_TRUE(fleet_->run_until([&] { return fleet_->is_settled(); }));
  const MasterId predecessor = fleet_->id_of(3);
  for (const int newcomer : {3, 4, 5}) {
    cut_off(newcomer, {1, 2});  // So that the root takes the successor in first.
  }
  fleet_->place(kShard, {1, 2, 4, 5, 3});  // It must not wait behind the other two.
  fleet_->crash(3);
  machine(3).disk = {};
  fleet_->start(3);
  ASSERT_TRUE(fleet_->run_until([&] { return fleet_->id_of(3) != predecessor; }));
  fleet_->run(5s);
  cut_off(0, {1, 2});
  fleet_->outdate_placements(true);
  fleet_->run(2s);

  fleet_->heal();
  cut_off(0, {1, 2});
  cut_off(3, {1, 2});
  fleet_->run(3s);
  fleet_->heal();
  cut_off(0, {1, 2});
  EXPECT_TRUE(fleet_->run_until(
      [&] { return contains(machine(1).node->voters(kShard), fleet_->id_of(3)); }));
}

}  // namespace
}  // namespace poolkv::consensus
