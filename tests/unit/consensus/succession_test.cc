// One disk takes the place of another.
#include "unit/consensus/node_fixture.h"

namespace poolkv::consensus {
namespace {

TEST_F(NodeTest, DisksThatWereReplacedDoNotOutvoteTheirSuccessors) {
  std::map<int, MemoryDisk> replaced;
  for (const int master : {1, 2}) {
    fleet_->crash(master);
    replaced[master] = std::exchange(machine(master).disk, {});
    fleet_->start(master);
    ASSERT_TRUE(settles());
    fleet_->run(1s);
  }
  fleet_->crash(0);
  ASSERT_TRUE(commits());
  const auto swap_disks = [&] {
    for (auto& [master, disk] : replaced) {
      fleet_->crash(master);
      std::swap(machine(master).disk, disk);
    }
    fleet_->heal();
  };

  swap_disks();
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  EXPECT_THAT(fleet_->status(0).awaited,
              testing::UnorderedElementsAre(fleet_->id_of(1), fleet_->id_of(2)));

  swap_disks();
  EXPECT_TRUE(settles());
}

// The old disks are a majority of the voters that they know, and the third of those is gone.
TEST_F(NodeTest, ABackupAndARetiredDiskWaitForASuccessorThatIsSlowToAnswer) {
  fleet_->crash(0);
  const MemoryDisk backup = machine(0).disk;
  fleet_->crash(1);
  MemoryDisk other = machine(1).disk;
  fleet_->heal();
  ASSERT_TRUE(settles());
  for (const int master : {1, 2}) {
    fleet_->crash(master);
    machine(master).disk = {};
    fleet_->start(master);
    ASSERT_TRUE(settles());
  }
  ASSERT_TRUE(commits());
  fleet_->crash(0);
  fleet_->crash(1);
  fleet_->run(3s);
  machine(0).disk = backup;
  std::swap(machine(1).disk, other);
  machine(2).is_disk_stalled = true;
  fleet_->start(0);
  fleet_->start(1);
  fleet_->run(10s);
  EXPECT_EQ(fleet_->history().violation, "");
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);

  fleet_->crash(1);
  std::swap(machine(1).disk, other);
  fleet_->heal();
  EXPECT_TRUE(settles());
}

// As when master 1 has moved and is down, and its former host runs at the address in the backup.
TEST_F(NodeTest, ABackupAloneDoesNotGiveUpAVoterForADiskAtItsAddress) {
  fleet_->crash(0);
  const MemoryDisk backup = machine(0).disk;
  fleet_->heal();
  ASSERT_TRUE(settles());
  fleet_->isolate(2);
  ASSERT_TRUE(commits());
  fleet_->crash(0);
  fleet_->crash(1);
  machine(0).disk = backup;
  const MemoryDisk good = std::exchange(machine(1).disk, {});
  fleet_->heal();
  fleet_->cut(1, 2);
  fleet_->run(10s);
  EXPECT_EQ(fleet_->history().violation, "");
  EXPECT_THAT(fleet_->status(0).awaited, testing::ElementsAre(fleet_->id_of(1)));

  fleet_->crash(1);
  machine(1).disk = good;
  fleet_->heal();
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, ARetiredDiskEndsAndLeavesItsSuccessorInPlaceEvenIfThatIsDown) {
  fleet_->crash(2);
  MemoryDisk other = std::exchange(machine(2).disk, {});
  fleet_->start(2);
  ASSERT_TRUE(settles());
  const MasterId successor = machine(2).id;
  fleet_->crash(2);
  std::swap(machine(2).disk, other);
  fleet_->start(2);

  EXPECT_TRUE(fleet_->run_until([&] { return machine(2).node->exit() == Exit::kRetired; }));
  EXPECT_EQ(fleet_->id_of(2), successor);
}

TEST_F(NodeTest, AMasterCanLoseItsDiskAgainAtAnyMomentOfItsReplacement) {
  for (Duration delay{}; delay < 1s; delay += 20ms) {
    for (const Duration span : {delay, Duration{}}) {
      fleet_->crash(2);
      machine(2).disk = {};
      fleet_->start(2);
      fleet_->run(span);
    }
    ASSERT_TRUE(settles());
  }
}

TEST_F(NodeTest, OnceASuccessorHasCaughtUpAnotherDiskMayGoWithThePower) {
  for (int round = 0; round < 30; ++round) {
    const int replaced = round % 3;
    fleet_->crash(replaced);
    machine(replaced).disk = {};
    fleet_->set_writing(false);
    fleet_->heal();
    ASSERT_TRUE(fleet_->run_until([&] { return machine(replaced).node->caught_up(); }));
    for (int master = 0; master < 3; ++master) {
      fleet_->crash(master);
    }
  }
}

TEST_F(NodeTest, AReplacedDiskCountsForNothingHoweverManyEntriesItHadAlone) {
  fleet_->isolate(1);
  fleet_->run(300ms);  // It appends what nobody else gets.
  fleet_->crash(1);
  MemoryDisk replaced = std::exchange(machine(1).disk, {});
  fleet_->heal();
  ASSERT_TRUE(settles());
  fleet_->run(1s);
  fleet_->crash(0);
  ASSERT_TRUE(commits());

  fleet_->crash(1);
  fleet_->crash(2);
  machine(1).disk = std::move(replaced);
  machine(2).disk = {};
  fleet_->heal();
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  EXPECT_THAT(fleet_->status(0).awaited, testing::ElementsAre(fleet_->id_of(1)));
}

}  // namespace
}  // namespace poolkv::consensus
