#include "consensus/recovery/roll_call.h"

#include <gmock/gmock.h>

#include "base/format_mark.h"
#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

std::vector<std::string> awaited_of(const Attendance& attendance,
                                    const std::vector<std::string>& excused = {}) {
  RollCall call;
  call.excuse(excused);
  call.take(attendance);
  return {call.awaited_owners().begin(), call.awaited_owners().end()};
}

TEST(RollCallOfOwners, MostMustBePresentOrHalfWithMostOfTheLiveOnes) {
  EXPECT_THAT(awaited_of({}), testing::IsEmpty());
  EXPECT_THAT(awaited_of({0, {}, {"a", "b"}}), testing::ElementsAre("a", "b"));
  EXPECT_THAT(awaited_of({1, {"a"}, {}, 1}), testing::ElementsAre("a"));
  EXPECT_THAT(awaited_of({2, {"a"}, {"b", "c"}, 2}), testing::ElementsAre("a", "b", "c"));
  EXPECT_THAT(awaited_of({3, {"a"}, {"b"}}), testing::IsEmpty());
  EXPECT_THAT(awaited_of({1, {}, {"b"}, 1}), testing::IsEmpty());
}

TEST(RollCallOfOwners, NoTwoSetsOfOwnersPassWithoutSharingOne) {
  constexpr unsigned kEveryone = 0b1111;
  const auto passes = [](unsigned present, unsigned live) {
    Attendance attendance{.present = static_cast<size_t>(std::popcount(present))};
    attendance.missing.resize(std::popcount(live & ~present));
    attendance.silent.resize(std::popcount(kEveryone & ~live & ~present));
    attendance.present_and_live = std::popcount(present & live);
    return awaited_of(attendance).empty();
  };
  for (unsigned live = 0; live <= kEveryone; ++live) {
    for (unsigned present = 0; present <= kEveryone; ++present) {
      EXPECT_FALSE(passes(present, live) && passes(kEveryone & ~present, live));
    }
  }
}

TEST(RollCallOfOwners, AnExcusedOneCountsNeitherWay) {
  EXPECT_THAT(awaited_of({0, {"a", "b", "c"}}, {"a", "b"}), testing::ElementsAre("c"));
  EXPECT_THAT(awaited_of({0, {"a"}, {"b"}}, {"a", "b"}), testing::IsEmpty());
}

// Three masters, with the root and one shard.
class RollCallTest : public testing::Test {
 protected:
  void SetUp() override {
    fleet_.set_writing(false);
    ASSERT_TRUE(settles());
  }
  void TearDown() override { EXPECT_EQ(fleet_.history().violation, ""); }

  bool settles() {
    return fleet_.run_until([&] { return fleet_.is_settled(); });
  }

  bool elects() {
    return fleet_.run_until(
        [&] { return fleet_.sure_leader(kRootGroup) || fleet_.sure_leader(kShard); }, 5s);
  }

  std::vector<MemoryDisk> cut_power() {
    std::vector<MemoryDisk> disks;
    for (int master = 0; master < fleet_.size(); ++master) {
      fleet_.crash(master);
      disks.push_back(fleet_[master].disk);
    }
    return disks;
  }

  void start_on(const std::vector<MemoryDisk>& disks, const Attendance& attendance = {}) {
    for (int master = 0; master < std::ssize(disks); ++master) {
      fleet_[master].disk = disks[master];
      fleet_.start(master);
      fleet_[master].node->recovery().take_attendance(attendance);
    }
  }

  void on_every_node(const std::function<void(Node&)>& call) {
    for (int master = 0; master < fleet_.size(); ++master) {
      call(*fleet_[master].node);
    }
  }

  Fleet fleet_{1, 3, 2, 3};
};

TEST_F(RollCallTest, WaitsForEveryVoterAndTakesAnEmptyDiskAtItsAddress) {
  std::vector<MemoryDisk> disks = cut_power();
  disks.pop_back();
  start_on(disks);
  EXPECT_FALSE(elects());

  fleet_[2].disk = {};
  fleet_.start(2);
  EXPECT_TRUE(settles());
}

TEST_F(RollCallTest, WaitsForMostOwners) {
  start_on(cut_power(), {1, {"a", "b"}});
  EXPECT_FALSE(elects());
  EXPECT_THAT(fleet_.status(0).awaited_owners, testing::ElementsAre("a", "b"));

  on_every_node([](Node& node) { node.recovery().take_attendance({2, {"b"}}); });
  EXPECT_TRUE(settles());
}

TEST_F(RollCallTest, GoesOnWithoutTheOwnersThatAreExcused) {
  start_on(cut_power(), {0, {"a"}});
  on_every_node([](Node& node) { node.recovery().excuse({.owners = {"a"}}); });
  EXPECT_TRUE(settles());
}

TEST_F(RollCallTest, AFloorFromALeaderNeedsNoOwner) {
  fleet_.crash(0);
  start_on({fleet_[0].disk}, {0, {"a"}});
  EXPECT_TRUE(settles());
}

// The root has been idle since the backups, and lacks nothing.
TEST_F(RollCallTest, NoGroupElectsWhileOneLacksWhatAnOwnerHasSeenEvenIfThatIsExcused) {
  const std::vector<MemoryDisk> backups = cut_power();
  start_on(backups);
  ASSERT_TRUE(settles());
  ASSERT_TRUE(fleet_[*fleet_.sure_leader(kShard)].node->propose(kShard, encode(uint64_t{1} << 60)));
  fleet_.run(1s);
  const std::vector<ObservedCommit> seen = fleet_.observed_commits();
  const std::vector<MemoryDisk> right = cut_power();

  start_on(backups, {1});
  fleet_.check_in(seen);
  on_every_node([](Node& node) { node.recovery().excuse({.owners = {"a"}}); });
  ASSERT_FALSE(elects());

  fleet_.crash(0);
  start_on({right[0]}, {1});
  fleet_.check_in(seen);
  EXPECT_TRUE(settles());
}

// Masters 0 and 1 are on backups. They have floors from the log of 2, which no owner can find.
class OneGoodDiskTest : public RollCallTest {
 protected:
  void SetUp() override {
    RollCallTest::SetUp();
    backups_ = cut_power();
    start_on(backups_);
    ASSERT_TRUE(settles());
    Node& leader = *fleet_[fleet_.sure_leader(kShard).value()].node;
    Bytes entry = encode_marked(true, Format::k11);  // Earlier answers tell no floors.
    entry.resize(sizeof(uint64_t));
    ASSERT_TRUE(leader.propose(kShard, entry));
    fleet_.run(1s);
    const std::vector<ObservedCommit> seen = fleet_.observed_commits();
    const MemoryDisk good = cut_power()[2];
    start_on({backups_[0], backups_[1]}, {1});
    fleet_.check_in(seen);
    start_unfound_on(good);
    fleet_.run(500ms);
    ASSERT_FALSE(fleet_.sure_leader(kShard));
  }

  void start_unfound_on(const MemoryDisk& disk) {
    fleet_.crash(2);
    fleet_[2].disk = disk;
    fleet_.start(2);
    fleet_[2].node->recovery().take_attendance({.missing = {"a"}});
  }

  std::vector<MemoryDisk> backups_;
};

TEST_F(OneGoodDiskTest, ItNeedsNoOwner) {
  EXPECT_TRUE(settles());
}

TEST_F(OneGoodDiskTest, TheOthersFloorsDoNotVouchForItsBackup) {
  start_unfound_on(backups_[2]);
  EXPECT_FALSE(fleet_.run_until([&] { return fleet_.sure_leader(kShard).has_value(); }, 5s));
}

TEST_F(OneGoodDiskTest, NoFloorIsLoweredWhileAnOwnerObjects) {
  start_unfound_on(backups_[2]);
  fleet_.run(3s);
  on_every_node([](Node& node) {
    node.recovery().witness(kShard, {});
    node.recovery().take_attendance({.missing = {"a"}});
  });
  EXPECT_FALSE(fleet_.run_until([&] { return fleet_.sure_leader(kShard).has_value(); }, 5s));
}

// It has passed one roll call, and crashes before it has recorded a commit. So its disk has applied
// nothing false, but its log ends in false entries that have true ones' terms and indexes.
TEST(AfterARollCall, ABackupsUnappliedEntryNeverPassesForTheLeaders) {
  Fleet fleet(1, 6, 2, 3);
  const auto settles = [&] {
    fleet.heal();
    return fleet.run_until([&] { return fleet.is_settled(); });
  };
  const auto commits = [&](size_t count, uint64_t entry) {
    for (size_t number = 0; number < count; ++number) {
      EXPECT_TRUE(fleet[1].node->propose(kShard, encode(entry)));
    }
    return fleet.run_until([&] { return fleet.committed(kShard) == count; });
  };
  fleet.set_writing(false);
  fleet.place(kRootGroup, {0, 4, 5});
  fleet.place(kShard, {1});
  ASSERT_TRUE(settles());
  fleet.crash(1);
  const MemoryDisk backup = fleet[1].disk;
  ASSERT_TRUE(settles() && commits(1, 1));
  fleet.place(kShard, {2, 1, 3});
  ASSERT_TRUE(settles());

  const std::vector<Applied> rightful = std::exchange(fleet.entries(kShard), {});
  fleet.crash(1);
  fleet[1].disk = backup;
  fleet[1].is_astray = fleet[2].is_astray = true;  // Each leads a history of its own.
  fleet.isolate(1);
  fleet.start(1);
  ASSERT_TRUE(fleet.run_until([&] { return fleet.sure_leader(kShard) == 1; }) && commits(40, 2));
  fleet.crash(1);
  fleet.entries(kShard) = rightful;
  fleet[1].is_astray = fleet[2].is_astray = false;

  fleet.start(1);
  fleet[1].node->recovery().take_attendance({.missing = {"a"}});
  EXPECT_TRUE(settles()) << fleet.describe();
}

}  // namespace
}  // namespace poolkv::consensus
