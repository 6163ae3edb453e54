// Nothing that gives a good copy up counts on a row that its owner has reason to doubt.
#include <gtest/gtest.h>

#include "unit/cores/hard_stops.h"

namespace poolkv {
namespace {

using owner::DiskResult;

class BadRows : public HardStops {
 protected:
  explicit BadRows(size_t owners = 2) : HardStops(owners, /*has_keepers=*/true) {
    rig_.pass(3s);  // Until the root has heard that the disks are in use.
    for (size_t host = 0; host < owners; ++host) {
      rig_.owner(host).set_scrub_rate(0);
    }
  }

  protocol::Member member(size_t host) {
    return rig_.master().status(rig_.now()).owners.at(host).member;
  }
  void order(protocol::Action action, size_t host) {
    rig_.give({.action = action, .name = member(host).identity.name, .nonce = ++nonce_});
  }
  protocol::DiskReport disk(size_t host) { return *rig_.owner(host).report(rig_.now()).disk; }

  void lose_second_owner() {
    rig_.end(1);
    rig_.pass(2 * protocol::kSilentAfter);
  }
  void fail_a_sync() {
    const uint64_t errors = disk(0).errors;
    rig_.drive(0).set_sync_result(DiskResult::kFailed);
    ASSERT_TRUE(within(2s, [&] { return disk(0).errors > errors; }));
    rig_.drive(0).set_sync_result(DiskResult::kDone);
    rig_.pass(2s);
  }
  // The second owner has nothing afterwards.
  void boot_first_owner() {
    rig_.drive(1).set_unusable(true);
    rig_.lose_pool(1);
    rig_.lose_pool(0);
    rig_.pass(3s);
  }

  uint64_t nonce_ = 0;
};

TEST_F(BadRows, AStopCountsOnNoDriveThatDoesNotRead) {
  put_more(8, /*pin=*/true);
  lose_second_owner();
  rig_.owner(0).set_scrub_rate(32 * kMiB);
  rig_.drive(0).set_unreadable(true);
  rig_.pass(15s);
  EXPECT_FALSE(goes(0, 40s, /*is_overdue=*/true));
  rig_.drive(0).set_unreadable(false);
  ASSERT_TRUE(goes(0, 15s, /*is_overdue=*/true));
  boot_first_owner();
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(BadRows, AfterAnErrorAStopReadsItsRowsAndWritesTheBadOnesAgain) {
  put_more(8);
  fail_a_sync();
  for (uint64_t number = 1; number <= last_; ++number) {
    rig_.drive(0).damage(rig_.drive(0).row_of(key(number))->value.id);
  }
  ASSERT_TRUE(goes(0));
  boot_first_owner();
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(BadRows, AStopReadsTheRowsThatItHasInherited) {
  put_more(8);
  rig_.drive(0).damage(rig_.drive(0).row_of(key(1))->value.id);
  rig_.restart(0, {});
  rig_.owner(0).set_scrub_rate(0);
  rig_.pass(3s);
  ASSERT_TRUE(goes(0));
  boot_first_owner();
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(BadRows, AStopReadsNothingThatItHasWrittenToAFaultlessDrive) {
  put_more(8);
  const uint64_t before = disk(0).read_bytes;
  ASSERT_TRUE(goes(0));
  EXPECT_EQ(disk(0).read_bytes, before);
}

TEST_F(BadRows, NoOtherHolderCountsOnADriveThatLosesItsWrites) {
  rig_.drive(0).set_forgetful(true);
  rig_.drive(1).set_failing(true);
  put_more(8, /*pin=*/true);
  stop_both();
  ASSERT_TRUE(goes(0, 40s, /*is_overdue=*/true)) << "on the word of the other, which runs";
  EXPECT_FALSE(goes(1, 40s, /*is_overdue=*/true));
}

TEST_F(BadRows, AStopWaitsForNoCopyThatItCannotRead) {
  put_more(2 * kInAPool);
  rig_.pass(2s);
  rig_.end(1);
  rig_.lose_pool(0);  // So all is only on the disk.
  rig_.pass(5s);
  rig_.drive(0).set_failing(true);
  rig_.pass(2s);
  ASSERT_TRUE(goes(0, 20s, /*is_overdue=*/true));
  rig_.drive(0).set_failing(false);
  boot_first_owner();
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(BadRows, NoRemovalCountsOnADriveThatHasJustDied) {
  put_more(2 * kInAPool);
  rig_.drive(0).set_failing(true);
  ASSERT_TRUE(within(2s, [&] { return disk(0).errors > 0; }));
  rig_.pass(2 * protocol::kRenewalInterval);
  order(protocol::Action::kRemoveOwner, 1);
  rig_.pass(15s);
  EXPECT_NE(member(1).state, protocol::OwnerState::kRemoved);
}

TEST_F(BadRows, NoRemovalCountsOnADriveThatGivesOnlyWrongBytes) {
  put_more(2 * kInAPool);
  MemoryDrive& drive = rig_.drive(0);
  drive.set_forgetful(true);
  for (const owner::DiskRow& row : drive.rows()) {
    drive.damage(row.value.id);
  }
  fail_a_sync();
  order(protocol::Action::kRemoveOwner, 1);
  rig_.pass(1s);
  EXPECT_NE(member(1).state, protocol::OwnerState::kRemoved);
}

TEST_F(BadRows, ADriveWithOnlyEmptyValuesCountsAgainAfterAnError) {
  put_more(8, /*pin=*/true, /*size=*/0);
  lose_second_owner();
  fail_a_sync();
  ASSERT_TRUE(goes(0, 15s));
  expect_all_on_closed_disk(0);
}

TEST_F(BadRows, NoRemovalCountsOnAnIdleDriveThatHangs) {
  put_more(2 * kInAPool);
  rig_.drive(0).set_hanging(true);
  rig_.pass(15s);
  order(protocol::Action::kRemoveOwner, 1);
  rig_.pass(15s);
  EXPECT_NE(member(1).state, protocol::OwnerState::kRemoved);
}

TEST_F(BadRows, NoRestartLeavesCopiesToDeletedFiles) {
  put_more(2 * kInAPool);
  ASSERT_TRUE(rig_.owner(0).announce_restart(rig_.now()));
  rig_.drive(0).set_sync_result(DiskResult::kDestroyed);
  ASSERT_TRUE(within(3s, [&] {
    const bool is_refused = !rig_.owner(0).announce_restart(rig_.now());
    EXPECT_TRUE(is_refused || !rig_.owner(0).may_stop_for_restart(rig_.now()));
    return is_refused;
  }));
  EXPECT_TRUE(goes(0, 30s, /*is_overdue=*/true)) << "on the other holder's word";
}

TEST_F(BadRows, ARestartGoesOnBesideADriveThatOnlyFailsItsSyncs) {
  put_more(2 * kInAPool);
  rig_.pass(2s);
  rig_.drive(0).set_sync_result(DiskResult::kFailed);
  rig_.pass(15s);
  send_away(0);
}

TEST_F(BadRows, ARestartGoesOnBesideFilesThatAMountHides) {
  put_more(kInAPool);
  rig_.drive(0).set_sync_result(DiskResult::kMisplaced);
  put_more(2 * kInAPool);
  rig_.pass(2s);
  send_away(0);
}

class UnjoinedHeirs : public BadRows {
 protected:
  UnjoinedHeirs() { put_more(40); }

  bool goes_after_restart() {
    rig_.set_stalled(kRootGroup);
    rig_.restart(0, {});
    const bool has_gone = goes(0, 15s, /*is_overdue=*/true);
    EXPECT_EQ(rig_.owner(0).report(rig_.now()).incarnation, Incarnation{});
    rig_.set_stalled(std::nullopt);
    return has_gone;
  }
};

TEST_F(UnjoinedHeirs, LeaveTheirPoolToAClosedDiskThatHasItAll) {
  send_away(0);
  ASSERT_TRUE(goes_after_restart());
  boot_first_owner();
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(UnjoinedHeirs, StayForABadRow) {
  send_away(0);
  rig_.drive(0).damage(rig_.drive(0).row_of(key(1))->value.id);
  EXPECT_FALSE(goes_after_restart());
}

TEST_F(UnjoinedHeirs, StayForACopyThatWasNeverWritten) {
  write_nothing_more();
  put_more(8);
  send_away(0);
  EXPECT_FALSE(goes_after_restart());
}

TEST_F(UnjoinedHeirs, StayBesideADiskThatWasNotClosed) {
  EXPECT_FALSE(goes_after_restart());
}

class BadRowsAmongThree : public BadRows {
 protected:
  BadRowsAmongThree() : BadRows(3) {}
};

TEST_F(BadRowsAmongThree, ARepairReadsTheOldRowThatItFinds) {
  const size_t successor = rig_.drive(1).rows().empty() ? 1 : 2;
  const owner::DiskRow row = rig_.drive(0).rows().at(0);
  rig_.drive(successor).set_holding_syncs(true);
  order(protocol::Action::kDrainOwner, 0);
  rig_.pass(1s);
  rig_.drive(0).damage(row.value.id);
  rig_.lose_pool(0);
  rig_.owner(0).set_scrub_rate(0);
  rig_.pass(2s);
  ASSERT_EQ(rig_.owner(0).copies().disk().count(owner::DiskStage::kFormer), 1);

  rig_.end(3 - successor);
  rig_.pass(2 * protocol::kSilentAfter);
  rig_.give({.action = protocol::Action::kRemoveOwner,
             .name = member(3 - successor).identity.name,
             .is_forced = true});
  ASSERT_TRUE(within(20s, [&] { return disk(0).copies == 1; }));
  rig_.pass(2s);
  EXPECT_EQ(disk(0).written_bytes, row.value.size);
}

class BadRowsAmongFour : public BadRows {
 protected:
  BadRowsAmongFour() : BadRows(4) {}
};

TEST_F(BadRowsAmongFour, FormerHoldersOutwaitDisksThatAreSlowToOpen) {
  std::vector<size_t> holders;
  std::vector<size_t> targets;
  for (size_t host = 0; host < 4; ++host) {
    (rig_.drive(host).rows().empty() ? targets : holders).push_back(host);
  }
  for (const size_t host : targets) {
    rig_.drive(host).set_hanging(true);
    rig_.lose_pool(host);
  }
  rig_.pass(8s);
  for (const size_t host : holders) {
    order(protocol::Action::kDrainOwner, host);
  }
  rig_.pass(30s);
  for (const size_t host : holders) {
    EXPECT_EQ(rig_.owner(host).copies().disk().count(owner::DiskStage::kFormer), 1);
  }
  for (const size_t host : targets) {
    rig_.drive(host).set_hanging(false);
  }
  const auto is_released = [&](size_t host) { return rig_.drive(host).rows().empty(); };
  EXPECT_TRUE(within(10s, [&] { return std::ranges::all_of(holders, is_released); }));
}

}  // namespace
}  // namespace poolkv
