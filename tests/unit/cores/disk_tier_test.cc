#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::DiskState;
using protocol::ReadStatus;

constexpr uint32_t kBlock = 64 * kKiB;
constexpr uint64_t kBlocksInPool = Rig::kPoolBytes / kBlock;
constexpr uint64_t kBlocksOnDisk = 8 * kBlocksInPool;
constexpr Duration kOverAnHour = 3700s;

class DiskTierTest : public testing::Test {
 protected:
  explicit DiskTierTest(uint64_t blocks_on_disk = kBlocksOnDisk) : rig_(blocks_on_disk * kBlock) {}

  static Digest key(uint64_t number) { return {number + 1, number + 1}; }

  void put(uint64_t first, uint64_t count, bool pin = false) {
    for (uint64_t number = first; number < first + count; ++number) {
      auto commit = rig_.reserve(key(number), kBlock);
      ASSERT_TRUE(commit) << number;
      commit->pin = pin;
      rig_.commit(*commit);
      for (int steps = 0; !std::holds_alternative<protocol::WriteDone>(*rig_.reply()); ++steps) {
        ASSERT_LT(steps, 10) << "a put has waited for the disk";
        rig_.pass(10ms);
      }
      ASSERT_EQ(std::get<protocol::WriteDone>(rig_.reply().value()).outcomes[0],
                protocol::WriteOutcome::kApplied);
    }
  }

  ReadStatus get(uint64_t number) {
    rig_.request(
        protocol::Read{.deadline = rig_.now() + 5s, .budget_bytes = kMiB, .keys = {key(number)}});
    do {
      rig_.pass(10ms);
    } while (!rig_.reply());
    return std::get<protocol::ReadDone>(*rig_.reply()).results[0].status;
  }

  uint64_t count_readable(uint64_t first, uint64_t count) {
    uint64_t readable = 0;
    for (uint64_t number = first; number < first + count; ++number) {
      readable += is_found(get(number)) ? 1 : 0;
    }
    return readable;
  }

  void restart_all() {
    for (size_t host = 0; host < Rig::kOwners; ++host) {
      rig_.restart(host);
    }
    rig_.pass(5s);
  }

  void set_all_hung(bool is_hung) {
    for (size_t host = 0; host < Rig::kOwners; ++host) {
      rig_.drive(host).set_hung(is_hung);
    }
  }

  protocol::OwnerReport report(size_t host) { return rig_.owner(host).report(rig_.now()); }

  Rig rig_;
};

TEST_F(DiskTierTest, ValuesLeaveMemoryWithoutAnEviction) {
  put(0, 6 * kBlocksInPool);
  EXPECT_EQ(count_readable(0, 6 * kBlocksInPool), 6 * kBlocksInPool);
  EXPECT_EQ(report(0).evictions + report(1).evictions, 0);
  EXPECT_GE(report(0).disk.hits + report(1).disk.hits, 4 * kBlocksInPool);
}

TEST_F(DiskTierTest, TwoPoolsHoldNearlyTwiceTheValuesOfOne) {
  put(0, kBlocksInPool * 3 / 2);
  EXPECT_EQ(count_readable(0, kBlocksInPool * 3 / 2), kBlocksInPool * 3 / 2);
  EXPECT_EQ(report(0).disk.hits + report(1).disk.hits, 0);
}

TEST_F(DiskTierTest, AFullDiskEvictsWhatHasGoneUnreadForLongest) {
  put(0, kBlocksOnDisk / 2);
  ASSERT_EQ(count_readable(0, 10), 10);
  put(kBlocksOnDisk / 2, kBlocksOnDisk * 3 / 4);
  EXPECT_EQ(count_readable(0, 10), 10);
  EXPECT_EQ(get(10), ReadStatus::kMissing);
  EXPECT_GT(report(0).disk.copies, kBlocksOnDisk * 95 / 100);
  EXPECT_EQ(report(0).disowned_copies + report(1).disowned_copies, 0);
}

TEST_F(DiskTierTest, AHungDiskHoldsUpNoPutAndItsValuesComeFromTheOtherHolder) {
  put(0, 2 * kBlocksInPool);
  rig_.drive(0).set_hung(true);
  put(1000, 4);
  EXPECT_EQ(get(0), ReadStatus::kFetched);
  EXPECT_EQ(report(0).disk.state, DiskState::kStalled);
  put(2000, 3 * kBlocksInPool);
  EXPECT_EQ(count_readable(0, 10), 10);

  rig_.drive(0).set_hung(false);
  put(3000, 2 * kBlocksInPool);
  EXPECT_EQ(report(0).disk.state, DiskState::kWorking);
  EXPECT_EQ(count_readable(3000, 10), 10);
}

TEST_F(DiskTierTest, BadCopiesAreFoundWithoutAReadAndRepaired) {
  put(0, 2 * kBlocksInPool);
  rig_.drive(0).lose_pages();
  rig_.pass(40s);
  EXPECT_EQ(report(0).disk.state, DiskState::kFailing);
  rig_.drive(1).lose_pages();
  EXPECT_EQ(count_readable(0, 2 * kBlocksInPool), 2 * kBlocksInPool);
}

TEST_F(DiskTierTest, ADiskIsCalledFailingOnlyWhileItsErrorsAreRecent) {
  put(0, 4);
  rig_.drive(0).lose_pages();
  rig_.pass(40s);
  ASSERT_EQ(report(0).disk.state, DiskState::kFailing);
  rig_.pass(60s);
  EXPECT_EQ(report(0).disk.state, DiskState::kWorking);
}

TEST_F(DiskTierTest, UnderAWriteLimitTheHoldersChooseTheSameValues) {
  constexpr uint64_t kPuts = 8000;  // At 10 ms each.
  for (size_t host = 0; host < Rig::kOwners; ++host) {
    rig_.owner(host).set_disk_write_limit(kBlock * 100 / 4);
  }
  put(0, kPuts);
  const protocol::DiskReport disk = report(0).disk;
  EXPECT_LT(disk.written_bytes, kPuts * kBlock * 28 / 100);
  EXPECT_GT(disk.written_bytes, kPuts * kBlock * 24 / 100);
  // Each has written a quarter. Had they chosen apart, a sixteenth would be left.
  EXPECT_GT(count_readable(kPuts - 1000, 1000), 225);
}

TEST_F(DiskTierTest, ARestartOfAllOwnersKeepsTheValuesAndTheirOrder) {
  constexpr uint64_t kPuts = kBlocksOnDisk * 9 / 10;
  put(0, kPuts);
  restart_all();
  EXPECT_EQ(report(0).disk.state, DiskState::kWorking);
  put(kPuts, kBlocksOnDisk / 4);
  EXPECT_EQ(count_readable(0, 20), 0);
  EXPECT_EQ(count_readable(kPuts / 4, kPuts * 3 / 4), kPuts * 3 / 4);
}

TEST_F(DiskTierTest, ADeletedValueIsNotTakenBack) {
  put(0, 2);
  rig_.request(protocol::Erase{.deadline = rig_.now() + 5s, .keys = {key(0)}});
  rig_.pass(1s);
  restart_all();
  EXPECT_EQ(get(0), ReadStatus::kMissing);
  EXPECT_EQ(get(1), ReadStatus::kFetched);
}

TEST_F(DiskTierTest, PinsOnDiskOutlastAFloodAndLeaveMemoryToNewOnes) {
  put(0, kBlocksInPool * 3 / 4, /*pin=*/true);
  restart_all();
  put(100, kBlocksInPool * 3 / 4, /*pin=*/true);
  put(1000, 2 * kBlocksOnDisk);
  EXPECT_EQ(count_readable(0, kBlocksInPool * 3 / 4), kBlocksInPool * 3 / 4);
  EXPECT_EQ(count_readable(100, kBlocksInPool * 3 / 4), kBlocksInPool * 3 / 4);
}

TEST_F(DiskTierTest, APlannedStopWritesOutWhatTheLimitHasKeptInMemory) {
  rig_.owner(0).set_disk_write_limit(1);
  rig_.owner(1).set_disk_write_limit(1);
  put(0, kBlocksInPool / 2);
  ASSERT_LT(rig_.drive(0).writes(), 3);
  rig_.owner(0).leave();
  rig_.owner(1).leave();
  rig_.pass(1s);
  EXPECT_TRUE(rig_.owner(0).has_left());
  restart_all();
  EXPECT_EQ(count_readable(0, kBlocksInPool / 2), kBlocksInPool / 2);
}

TEST_F(DiskTierTest, APlannedStopWaitsForAPutThatIsUndecided) {
  const protocol::Commit commit = rig_.reserve(key(0), kBlock).value();
  rig_.set_sure(false);  // The shard tells nothing meanwhile.
  rig_.commit(commit);
  rig_.pass(10ms);
  rig_.owner(0).leave();
  rig_.owner(1).leave();
  rig_.pass(500ms);
  ASSERT_EQ(report(0).saved_bytes, 4) << "only the rig's own value is known to be saved";
  EXPECT_FALSE(rig_.owner(0).has_left());
  rig_.set_sure(true);
  rig_.pass(5s);
  EXPECT_TRUE(rig_.owner(0).has_left());
}

TEST_F(DiskTierTest, APlannedStopWritesOutAPutWhoseDecisionItNeverHears) {
  const protocol::Commit commit = rig_.reserve(key(0), kBlock).value();
  for (size_t host = 0; host < Rig::kOwners; ++host) {
    rig_.set_latency(host, 10s);
  }
  rig_.commit(commit);
  rig_.pass(10ms);
  rig_.owner(0).leave();
  rig_.owner(1).leave();
  rig_.pass(500ms);
  ASSERT_LT(report(0).saved_bytes, kBlock);
  restart_all();
  EXPECT_EQ(count_readable(0, 1), 1);
}

TEST_F(DiskTierTest, TheCopiesOnADiskThatNeverOpensAreRepaired) {
  put(0, 4);
  rig_.drive(1).set_hung(true);
  rig_.restart(1);
  rig_.pass(5s);
  EXPECT_TRUE(report(1).disk.is_recovering);
  rig_.pass(40s);
  EXPECT_EQ(report(1).disk.state, DiskState::kStalled);
  EXPECT_GE(report(1).saved_bytes, 4 * kBlock);  // By repair.
}

TEST_F(DiskTierTest, DisksThatAllHangAtAStartLoseNoPin) {
  put(0, 4, /*pin=*/true);
  rig_.drive(0).set_hung(true);
  rig_.drive(1).set_hung(true);
  restart_all();
  rig_.pass(120s);
  rig_.drive(0).set_hung(false);
  rig_.drive(1).set_hung(false);
  rig_.pass(5s);
  EXPECT_EQ(count_readable(0, 4), 4);
}

TEST_F(DiskTierTest, RepairsWaitForASlowDiskAndIgnoreItsLimit) {
  put(0, 4 * kBlocksInPool);
  rig_.drive(1) = {};
  rig_.drive(1).set_pace(50ms);
  rig_.restart(1);
  rig_.owner(1).set_disk_write_limit(1);
  rig_.pass(60s);
  EXPECT_EQ(report(0).evictions + report(1).evictions, 0);
  EXPECT_GE(report(1).disk.copies, 4 * kBlocksInPool);
}

TEST_F(DiskTierTest, RepairsDoNotWaitForAHungDisk) {
  put(0, kBlocksInPool / 2);
  rig_.drive(1) = {};
  rig_.drive(1).set_pace(1s);
  rig_.restart(1);
  rig_.pass(1500ms);
  rig_.drive(1).set_hung(true);
  rig_.pass(10s);
  EXPECT_GE(report(1).saved_bytes, kBlocksInPool / 2 * kBlock);
}

TEST_F(DiskTierTest, PinsOutlastACrashLoopOfAllOwners) {
  put(0, 8, /*pin=*/true);
  set_all_hung(true);
  for (int crash = 0; crash < 10; ++crash) {
    restart_all();
  }
  set_all_hung(false);
  EXPECT_EQ(count_readable(0, 8), 8);
}

TEST_F(DiskTierTest, TheCopiesOfAnOwnerThatKeepsCrashingAreRepaired) {
  put(0, 8);
  rig_.drive(1).set_hung(true);
  for (int crash = 0; crash < 5; ++crash) {
    rig_.restart(1);
    rig_.pass(1s);
  }
  EXPECT_GE(report(1).saved_bytes, 8 * kBlock);
}

TEST_F(DiskTierTest, PinsOutlastARecoveryOfHours) {
  put(0, 8, /*pin=*/true);
  set_all_hung(true);
  restart_all();
  rig_.set_sure(false);
  rig_.pass(2s);
  set_all_hung(false);
  rig_.pass(kOverAnHour);
  rig_.set_sure(true);
  rig_.pass(5s);
  EXPECT_EQ(count_readable(0, 8), 8);
}

TEST_F(DiskTierTest, ACheckThatIsOverdueStillCounts) {
  put(0, 2);
  rig_.drive(0).set_pace(5s);
  rig_.restart(0);
  rig_.pass(30s);
  EXPECT_GE(report(0).disk.reclaimed_copies, 2);

  // A drive tries a bad sector for seconds before it gives up.
  rig_.drive(0).lose_pages();
  rig_.pass(30s);
  EXPECT_GT(report(0).disowned_copies, 0);
}

TEST_F(DiskTierTest, ASlowDiskDropsTheLoadsThatTheirReadersHaveGivenUp) {
  put(0, 6 * kBlocksInPool);
  rig_.drive(0).set_pace(100ms);
  for (const owner::DiskCopy& copy : rig_.owner(0).disk_copies().by_row()) {
    const protocol::Value& value = copy.entry.value;
    rig_.ask(
        0,
        {.source = report(0).incarnation, .key = value.key, .value = value.id, .size = value.size});
  }
  rig_.pass(6s);
  const uint64_t loads = report(0).disk.hits;
  EXPECT_GT(loads, 20);
  rig_.pass(10s);
  EXPECT_EQ(report(0).disk.hits, loads);
}

TEST_F(DiskTierTest, APinThatWasSkippedIsWrittenLater) {
  rig_.owner(0).set_disk_write_limit(1);
  put(0, 8, /*pin=*/true);
  ASSERT_LT(report(0).disk.copies, 8);
  rig_.owner(0).set_disk_write_limit(kMiB);
  rig_.pass(30s);
  EXPECT_GE(report(0).disk.copies, 8);
}

TEST_F(DiskTierTest, ADrainEndsWithTheRestart) {
  put(0, 8);
  for (Duration drained = 1s; drained < 1200ms; drained += 10ms) {
    rig_.drive(1).set_pace(100ms);
    rig_.owner(1).leave();
    rig_.owner(1).hurry_leaving();
    rig_.pass(drained);
    const uint64_t pulls = rig_.pulls();
    rig_.restart(1);
    for (int step = 0; step < 400; ++step) {
      rig_.pass(5ms);
    }
    ASSERT_EQ(rig_.pulls(), pulls);
  }
}

class LargeDiskTest : public DiskTierTest {
 protected:
  LargeDiskTest() : DiskTierTest(4 * kBlocksOnDisk) {}
};

TEST_F(LargeDiskTest, RepairsWaitForARecoveryForAnHourAndNoLonger) {
  put(0, 3 * kBlocksOnDisk);
  const uint64_t pulls = rig_.pulls();
  rig_.drive(1).set_pace(5s);
  rig_.restart(1);
  rig_.pass(3500s);
  EXPECT_EQ(rig_.pulls(), pulls);
  rig_.pass(kOverAnHour - 3500s);
  EXPECT_GT(rig_.pulls(), pulls);
}

class SmallDiskTest : public DiskTierTest {
 protected:
  SmallDiskTest() : DiskTierTest(kBlocksInPool / 4) {}
};

TEST_F(SmallDiskTest, AWriteOutThatCannotFitEnds) {
  rig_.owner(0).set_disk_write_limit(1);
  rig_.owner(1).set_disk_write_limit(1);
  put(0, kBlocksInPool / 2);
  rig_.drive(0).set_pace(50ms);
  rig_.owner(0).leave();
  rig_.pass(10s);
  const size_t writes = rig_.drive(0).writes();
  rig_.pass(10s);
  EXPECT_EQ(rig_.drive(0).writes(), writes);
  EXPECT_FALSE(report(0).disk.keeps_copies);
  EXPECT_TRUE(rig_.owner(0).has_left());
}

}  // namespace
}  // namespace poolkv
