// Faults in the midst of a change of members, and after one that some master has missed.
#include <gmock/gmock.h>

#include "consensus/raft/quorum.h"
#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

using testing::ElementsAre;

// The shard starts on masters 1, 2 and 3, and 1 leads it.
class MembersTest : public testing::Test {
 protected:
  void SetUp() override { begin(); }
  void TearDown() override { EXPECT_EQ(fleet_->history().violation, ""); }

  void begin() {
    fleet_.emplace(1, 4, 2, 3);
    ASSERT_TRUE(commits());
    ASSERT_TRUE(settles());
  }

  bool commits() {
    const size_t goal = fleet_->committed(kShard) + 20;
    fleet_->set_writing(true);
    const bool has_committed = fleet_->run_until([&] { return fleet_->committed(kShard) >= goal; });
    fleet_->set_writing(false);
    return has_committed;
  }

  bool settles() {
    fleet_->heal();
    return fleet_->run_until([&] { return fleet_->recover_if_asked(), fleet_->is_settled(); });
  }

  void cut_power() {
    for (int master = 0; master < fleet_->size(); ++master) {
      fleet_->crash(master);
    }
  }

  void empty_the_disk_of(int master) {
    fleet_->crash(master);
    machine(master).disk = {};
    fleet_->start(master);
  }

  // As the leader has applied them, whatever it reports.
  std::vector<MasterId> voters() { return fleet_->replicas(1).at(raw(kShard)).log.voters; }
  bool has_vote(int master) { return contains(voters(), fleet_->id_of(master)); }

  bool leader_reports(size_t voters) {
    return machine(1).node->voters(kShard).size() == voters &&
           fleet_->sound_voters(1, kShard).size() == voters;
  }

  Fleet::Machine& machine(int master) { return (*fleet_)[master]; }

  std::optional<Fleet> fleet_;
};

TEST_F(MembersTest, AnyOneDiskMayGoWithThePowerAtAnyMomentOfAMove) {
  for (Duration delay{}; delay < 400ms; delay += 6ms) {
    const int lost = static_cast<int>(delay / 6ms % 4);
    begin();
    fleet_->place(kShard, {1, 2, 0});
    fleet_->run(delay);
    cut_power();
    machine(lost).disk = {};
    ASSERT_TRUE(settles()) << delay / 1ms << " ms" << fleet_->describe();
  }
}

// The voters that stay still count master 3, whose log is longer than theirs.
TEST_F(MembersTest, AVoterThatLeavesIsThereUntilTheOthersHaveThatOnDisk) {
  fleet_->place(kShard, {1, 2, 0});
  ASSERT_TRUE(fleet_->run_until([&] { return !has_vote(3); }));
  machine(0).is_disk_stalled = machine(2).is_disk_stalled = true;
  fleet_->run(3s);
  for (const int master : {0, 2}) {
    machine(master).disk.set_full(true);  // So the crash keeps nothing that was not synced.
  }
  cut_power();
  machine(1).disk = {};
  EXPECT_TRUE(settles()) << fleet_->describe();
}

TEST_F(MembersTest, OnceADeadVoterIsReportedGoneTheLeadersDiskMayGoToo) {
  fleet_->crash(3);
  fleet_->place(kShard, {1, 2, 0});
  ASSERT_TRUE(fleet_->run_until([&] { return !has_vote(3) && leader_reports(3); }));
  cut_power();
  machine(1).disk = {};
  machine(3).disk = {};
  EXPECT_TRUE(settles()) << fleet_->describe();
}

TEST_F(MembersTest, OnceAnIdleGroupIsReportedToHaveAThirdVoterAnyDiskMayGo) {
  fleet_->place(kShard, {1, 2});
  ASSERT_TRUE(settles());
  fleet_->place(kShard, {1, 2, 3});
  ASSERT_TRUE(fleet_->run_until([&] { return leader_reports(3); }));
  cut_power();
  machine(1).disk = {};
  EXPECT_TRUE(settles()) << fleet_->describe();
}

TEST_F(MembersTest, ASuccessorMayBeLostTooAtAnyMomentOfASuccession) {
  int shared = 0;
  for (Duration delay{}; delay < 400ms; delay += 6ms) {
    begin();
    empty_the_disk_of(3);
    fleet_->run(delay);
    shared += outgoing_voter(voters()) ? 1 : 0;
    if (delay / 6ms % 2 == 0) {
      cut_power();
    }
    empty_the_disk_of(3);
    ASSERT_TRUE(settles()) << delay / 1ms << " ms" << fleet_->describe();
    ASSERT_TRUE(commits());
  }
  EXPECT_GE(shared, 2);
}

// The leader of a joint configuration has a way of its own to forget what a follower has.
TEST_F(MembersTest, ASuccessorThatSharesAVoteMayComeBackOnAnOldDisk) {
  empty_the_disk_of(3);
  ASSERT_TRUE(fleet_->run_until([&] { return machine(3).id == fleet_->id_of(3); }));
  const MemoryDisk backup = machine(3).disk;
  ASSERT_TRUE(fleet_->run_until([&] { return outgoing_voter(voters()).has_value(); }));
  machine(2).is_disk_stalled = true;
  fleet_->run(200ms);
  fleet_->crash(3);
  machine(3).disk = backup;
  machine(3).disk.crash(fleet_->random());
  fleet_->start(3);
  fleet_->run(200ms);
  ASSERT_TRUE(outgoing_voter(voters()));
  EXPECT_TRUE(settles()) << fleet_->describe();
}

TEST_F(MembersTest, ASuccessorAloneDoesNotCastAVoteThatItShares) {
  empty_the_disk_of(3);
  ASSERT_TRUE(fleet_->run_until([&] { return outgoing_voter(voters()).has_value(); }));
  fleet_->isolate(2);
  const size_t committed = fleet_->committed(kShard);
  fleet_->set_writing(true);
  fleet_->run(3s);
  EXPECT_EQ(fleet_->committed(kShard), committed);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  fleet_->set_writing(false);
  EXPECT_TRUE(settles()) << fleet_->describe();
}

TEST_F(MembersTest, AnUnmountedDiskBesideABackupLosesNothingThatAnOwnerHasSeen) {
  fleet_->crash(3);
  const MemoryDisk backup = machine(3).disk;
  ASSERT_TRUE(settles());
  fleet_->crash(2);
  ASSERT_TRUE(commits());
  fleet_->run(1s);
  const std::vector<ObservedCommit> seen = fleet_->observed_commits();
  cut_power();
  machine(3).disk = backup;
  const MemoryDisk unmounted = std::exchange(machine(1).disk, {});
  fleet_->heal();
  fleet_->check_in(seen);
  fleet_->run(10s);
  ASSERT_EQ(fleet_->history().violation, "");
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);

  fleet_->crash(1);
  machine(1).disk = unmounted;
  fleet_->heal();
  EXPECT_TRUE(fleet_->run_until([&] { return fleet_->is_settled(); }));
}

TEST_F(MembersTest, AMasterThatTheRootHasDismissedGivesNoAdviceFromItsOldList) {
  const std::vector<MasterId> others{fleet_->id_of(0), fleet_->id_of(1), fleet_->id_of(2)};
  for (int master = 0; master < 3; ++master) {
    machine(master).node->place(kRootGroup, {others});
  }
  ASSERT_TRUE(fleet_->run_until([&] { return fleet_->replicas(3).size() == 1; }));
  fleet_->run(1s);
  fleet_->crash(0);  // Or the root would take it in again.
  fleet_->crash(2);
  fleet_->crash(3);
  fleet_->start(3);
  machine(3).node->place(kRootGroup, {others, {vacant_id("one that has come since")}});
  fleet_->run(5s);
  EXPECT_THAT(fleet_->status(3).to_give_up, ElementsAre(fleet_->id_of(2)));
}

TEST_F(MembersTest, AShardsOnlyVoterPassesItOnThoughTheRootHasDismissedIt) {
  fleet_->place(kShard, {3});
  ASSERT_TRUE(settles());
  for (int master = 0; master < fleet_->size(); ++master) {
    machine(master).node->place(kRootGroup,
                                {{fleet_->id_of(0), fleet_->id_of(1), fleet_->id_of(2)}});
  }
  ASSERT_TRUE(fleet_->run_until([&] { return fleet_->replicas(3).size() == 1; }));

  fleet_->place(kShard, {0});
  EXPECT_TRUE(fleet_->run_until([&] { return fleet_->replicas(3).empty(); }));
  EXPECT_TRUE(commits());
}

// Without the root's state it could neither find the other voters nor be their transfer target.
TEST_F(MembersTest, AShardsVoterFollowsTheRootThoughThatHasDismissedIt) {
  fleet_->place(kShard, {3, 2});
  ASSERT_TRUE(settles());
  for (int master = 0; master < fleet_->size(); ++master) {
    machine(master).node->place(kRootGroup,
                                {{fleet_->id_of(0), fleet_->id_of(1), fleet_->id_of(2)}});
  }
  fleet_->place(kShard, {2, 3});
  ASSERT_TRUE(fleet_->run_until(
      [&] { return fleet_->sure_leader(kShard) == 2 && fleet_->replicas(3).size() == 1; }));

  EXPECT_TRUE(fleet_->run_until([&] { return fleet_->replicas(3).size() == 2; }));
}

TEST_F(MembersTest, ARetiredDiskThatIsStillCalledForDoesNotSaveAFarewellAtEachBeat) {
  machine(0).node->recovery().retire({fleet_->id_of(0)});
  fleet_->place(kShard, {1, 2, 3, 0});
  fleet_->run(10s);
  EXPECT_LE(fleet_->status(0).counters.snapshots_saved, 5);
}

TEST_F(MembersTest, NoVoterIsGivenUpWithoutHearingEveryMasterThatWasHeardThen) {
  fleet_->crash(2);
  const MemoryDisk backup = machine(2).disk;
  ASSERT_TRUE(settles());
  fleet_->crash(3);
  fleet_->place(kShard, {2, 3, 0});
  ASSERT_TRUE(fleet_->run_until([&] { return fleet_->replicas(1).size() == 1; }));
  ASSERT_TRUE(commits());
  cut_power();
  machine(2).disk = backup;
  for (const int master : {0, 2, 3}) {
    fleet_->start(master);
  }
  fleet_->isolate(0);
  fleet_->run(1s);
  fleet_->recover_without({fleet_->id_of(1)});
  fleet_->run(10s);
  ASSERT_EQ(fleet_->history().violation, "");
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace poolkv::consensus
