// An owner whose disk has several drives, which fail, come and go one by one.
#include "unit/cores/several_drives.h"

namespace poolkv {
namespace {

using protocol::DiskState;

TEST_F(SeveralDrives, TakeTurnsAndHoldMoreThanOneCould) {
  put_more(4 * kInAPool);
  for (const MemoryDrive& drive : rig_.drives(0)) {
    EXPECT_NEAR(drive.rows().size(), last_ / 3.0, 2);
  }
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, MayComeBackInAnyOrderBesideANewOne) {
  put_more(2 * kInAPool);
  lose_second_owner();
  ASSERT_TRUE(goes(0));
  boot_on({rig_.drive(0, 2), MemoryDrive(kDriveBytes), rig_.drive(0, 0), rig_.drive(0, 1)});
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
  EXPECT_EQ(state_of(1), DiskState::kWorking);
}

TEST_F(SeveralDrives, OneThatIsReplacedCostsOnlyItsOwnCopies) {
  put_more(2 * kInAPool);
  const uint64_t lost = rig_.drive(0, 1).rows().size();
  const uint64_t pulls = rig_.pulls();
  boot_on({rig_.drive(0, 0), MemoryDrive(kDriveBytes), rig_.drive(0, 2)});
  ASSERT_TRUE(finishes(0, 30s));
  rig_.pass(2s);
  EXPECT_EQ(rig_.pulls() - pulls, lost);
  EXPECT_EQ(count_written(), last_);
}

TEST_F(SeveralDrives, OneThatIsLeftOutWithLastCopiesIsAwaitedThroughAStop) {
  put_more(kInAPool);
  lose_second_owner();
  const MemoryDrive left_out = rig_.drive(0, 1);
  boot_on({rig_.drive(0, 0), rig_.drive(0, 2)});
  EXPECT_FALSE(finishes());
  EXPECT_TRUE(disk().lacks_kept_disk());
  ASSERT_TRUE(goes(0));
  rig_.restart(0);
  EXPECT_FALSE(finishes());

  boot_on({left_out, rig_.drive(0, 0), rig_.drive(0, 1)});
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, NoOldCopyOfOnePassesForIt) {
  put_more(8);
  const MemoryDrive old_copy = rig_.drive(0, 1);
  put_more(8);
  lose_second_owner();
  const MemoryDrive real = rig_.drive(0, 1);
  boot_on({rig_.drive(0, 0), old_copy, rig_.drive(0, 2)});
  EXPECT_FALSE(finishes());
  rig_.restart(0);  // It has been labelled again by now.
  EXPECT_FALSE(finishes());

  boot_on({rig_.drive(0, 0), rig_.drive(0, 1), rig_.drive(0, 2), real});
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, NorDoesOneFromJustBeforeAStopsWrites) {
  rig_.owner(0).set_disk_write_limit(1);
  put_more(16);
  lose_second_owner();
  const MemoryDrive old_copy = rig_.drive(0, 1);
  rig_.drive(0, 1).set_holding_writes(true);  // So that only the closing sync covers them.
  ASSERT_FALSE(goes(0, 1500ms));
  rig_.drive(0, 1).set_holding_writes(false);
  ASSERT_TRUE(goes(0));
  ASSERT_GT(rig_.drive(0, 1).rows().size(), old_copy.rows().size());
  boot_on({rig_.drive(0, 0), old_copy, rig_.drive(0, 2)});
  EXPECT_FALSE(finishes());
}

TEST_F(SeveralDrives, ANewOneTakesNothingUntilAnOlderOneListsIt) {
  put_more(8);
  std::deque<MemoryDrive> drives = rig_.drives(0);
  for (MemoryDrive& drive : drives) {
    drive.set_holding_syncs(true);
  }
  drives.emplace_back(kDriveBytes);
  boot_on(drives);
  rig_.pass(2s);
  EXPECT_EQ(state_of(3), DiskState::kOpening);
  rig_.drive(0, 0).set_holding_syncs(false);
  EXPECT_TRUE(within(1s, [&] { return state_of(3) == DiskState::kWorking; }));
}

TEST_F(SeveralDrives, OneThatOpensLateHoldsUpNoOtherAndLosesNothing) {
  put_more(kInAPool);
  lose_second_owner();
  rig_.drive(0, 0).set_hanging(true);
  const uint64_t elsewhere = count_written(1);
  rig_.restart(0);
  rig_.pass(4s);
  EXPECT_EQ(count_readable(), elsewhere);
  rig_.drive(0, 0).set_hanging(false);
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, OneThatIsLostIsEmptiedAndTheOwnerStopsWithoutIt) {
  for (const bool hangs : {false, true}) {
    put_more(kInAPool + 8);
    put_more(3, /*pin=*/true);
    const size_t lost = hangs ? 1 : 0;
    hangs ? rig_.drive(0, lost).set_hanging(true) : rig_.drive(0, lost).set_failing(true);
    EXPECT_TRUE(within(40s, [&] { return disk().drives->at(lost).saved_bytes == 0; }));
  }
  rig_.pass(1s);
  EXPECT_EQ(rig_.drive(0, 2).rows().size(), disk().copies);
  const uint64_t copies = disk().copies;
  lose_second_owner();
  ASSERT_TRUE(goes(0, 15s));
  boot_on({rig_.drive(0, 2)});
  ASSERT_TRUE(finishes());
  EXPECT_EQ(disk().copies, copies);
}

TEST_F(SeveralDrives, OneThatHangsAsTheDiskClosesCostsNothingInAPowerCut) {
  put_more(8);
  lose_second_owner();
  rig_.drive(0, 0).set_hanging(true);
  rig_.pass(3s);  // So it counts as lost before the stop has lost its patience.
  ASSERT_TRUE(goes(0, 60s));
  std::ranges::for_each(rig_.drives(0), &MemoryDrive::cut_power);
  EXPECT_EQ(count_written(1), last_);
  boot_on({rig_.drive(0, 1), rig_.drive(0, 2)});
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, NoRowLeavesALostOneWhileTheDiskCloses) {
  put_more(8);
  lose_second_owner();
  const size_t rows = rig_.drive(0, 0).rows().size();
  rig_.drive(0, 0).set_hanging(true);
  rig_.pass(3s);
  EXPECT_FALSE(goes(0, 9s));
  EXPECT_EQ(rig_.drive(0, 0).rows().size(), rows);
}

TEST_F(SeveralDrives, OneThatIsWrittenAfterItsClosingSyncIsSyncedAgain) {
  put_more(8);
  lose_second_owner();
  rig_.drive(0, 0).set_holding_syncs(true);
  ASSERT_FALSE(goes(0, 2s));
  ASSERT_TRUE(rig_.drive(0, 1).label().is_closed_cleanly);

  // The scrub finds these, and they are written again from memory.
  for (MemoryDrive& drive : rig_.drives(0)) {
    drive.set_holding_writes(true);
  }
  for (const owner::DiskRow& row : rig_.drive(0, 1).rows()) {
    rig_.drive(0, 1).damage(row.value.id);
  }
  ASSERT_TRUE(within(5s, [&] { return rig_.drive(0, 1).rows().empty(); }));
  rig_.drive(0, 0).set_holding_syncs(false);
  ASSERT_FALSE(goes(0, 500ms)) << "it has gone with its writes under way";
  for (MemoryDrive& drive : rig_.drives(0)) {
    drive.set_holding_writes(false);
    drive.set_holding_syncs(true);
  }
  ASSERT_FALSE(goes(0, 500ms)) << "it has gone with its writes unsynced";
  for (MemoryDrive& drive : rig_.drives(0)) {
    drive.set_holding_syncs(false);
  }
  ASSERT_TRUE(goes(0));
  EXPECT_EQ(count_written(), last_);
}

TEST_F(SeveralDrives, AMovedRowOutlastsAPowerCutBeforeItsSync) {
  put_more(8);
  lose_second_owner();
  rig_.drive(0, 0).set_hanging(true);
  ASSERT_TRUE(within(20s, [&] { return count_written(1) == last_; }));
  rig_.drive(0, 0).set_hanging(false);
  std::ranges::for_each(rig_.drives(0), &MemoryDrive::cut_power);
  rig_.restart(0);
  rig_.pass(10s);
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, ALateOneKeepsARowThatAFailedOneHasToo) {
  put_more(8);
  lose_second_owner();
  MemoryDrive failed = rig_.drive(0, 0);  // It takes no clears from here on.
  failed.spoil_sector(failed.rows().back().value.id);
  rig_.drive(0, 0).set_hanging(true);
  ASSERT_TRUE(within(20s, [&] { return count_written(1) == last_; }));
  rig_.pass(3s);
  rig_.drive(0, 1).set_hanging(true);
  rig_.drive(0, 2).set_hanging(true);
  boot_on({failed, rig_.drive(0, 1), rig_.drive(0, 2)});
  rig_.pass(4s);
  rig_.drive(0, 1).set_hanging(false);
  rig_.drive(0, 2).set_hanging(false);
  rig_.pass(10s);
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, AnOldRowStandsInForANewOneThatIsBad) {
  move_last_copies();
  ASSERT_GT(count_rows(), last_);
  damage_moved_rows();
  rig_.drive(0, 0).set_hanging(false);
  rig_.restart(0);
  ASSERT_TRUE(finishes());
  rig_.pass(2s);
  EXPECT_EQ(count_readable(), last_);
  EXPECT_EQ(count_rows(), last_);
}

TEST_F(SeveralDrives, NoBadRowIsClaimedInPlaceOfOneOnAMissingDrive) {
  move_last_copies();
  damage_moved_rows();
  MemoryDrive missing = rig_.drive(0, 0);
  missing.set_hanging(false);
  boot_on({rig_.drive(0, 1), rig_.drive(0, 2)});
  EXPECT_FALSE(finishes());
  EXPECT_LT(count_readable(), last_);
  boot_on({missing, rig_.drive(0, 0), rig_.drive(0, 1)});
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, NorIsItAfterAnHeirHasStoppedBeforeItHasReadIt) {
  move_last_copies();
  damage_moved_rows();
  MemoryDrive missing = rig_.drive(0, 0);
  missing.set_hanging(false);
  const auto fail_reads_of = [&](WriteId value) {
    std::ranges::for_each(rig_.drives(0), [&](MemoryDrive& one) { one.spoil_sector(value); });
  };
  fail_reads_of(missing.rows().back().value.id);
  boot_on({rig_.drive(0, 1), rig_.drive(0, 2)});
  rig_.pass(1s);
  rig_.owner(0).leave();
  ASSERT_TRUE(within(60s, [&] { return rig_.owner(0).try_to_go(true, rig_.now()); }));
  fail_reads_of(WriteId{});
  rig_.restart(0);
  EXPECT_FALSE(finishes());
  EXPECT_LT(count_readable(), last_);
  boot_on({missing, rig_.drive(0, 0), rig_.drive(0, 1)});
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, NorIsAStaleOneWhileTheSoundDrivesAreLate) {
  move_last_copies();
  MemoryDrive failed = rig_.drive(0, 0);
  failed.set_hanging(false);
  for (const owner::DiskRow& row : failed.rows()) {
    failed.damage(row.value.id);
  }
  ASSERT_TRUE(goes(0, 30s));
  rig_.drive(0, 1).set_hanging(true);
  rig_.drive(0, 2).set_hanging(true);
  boot_on({failed, rig_.drive(0, 1), rig_.drive(0, 2)});
  rig_.pass(4s);
  EXPECT_EQ(count_readable() + count_readable(), 0);
  rig_.drive(0, 1).set_hanging(false);
  rig_.drive(0, 2).set_hanging(false);
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, ABadRowWithoutASoundSpareIsGivenUp) {
  move_last_copies();
  damage_moved_rows();
  const WriteId bad_twice = rig_.drive(0, 0).rows().back().value.id;
  rig_.drive(0, 0).damage(bad_twice);
  rig_.drive(0, 0).set_hanging(false);
  rig_.restart(0);
  EXPECT_TRUE(within(30s, [&] { return count_rows() == last_ - 1; }));
  EXPECT_EQ(count_readable(), last_ - 1);
}

TEST_F(SeveralDrives, OneThatHasOnlySparesStaysInDoubt) {
  move_last_copies();
  rig_.end(0);
  for (MemoryDrive& drive : rig_.drives(0)) {
    drive.set_hanging(false);
    drive.label().master_runs = {protocol::MasterRun{1}};  // They have restarted since.
  }
  rig_.restart(0);
  ASSERT_FALSE(finishes(0, 3s));
  boot_on({rig_.drive(0, 0)});
  rig_.pass(3s);
  EXPECT_EQ(count_readable(), 0);
  rig_.give({.action = protocol::Action::kReclaimDisks});
  rig_.pass(3s);
  EXPECT_EQ(count_readable(), count_rows());
  EXPECT_GT(count_rows(), 0);
}

// Or masters that came back on backups could be given it again.
TEST_F(SeveralDrives, AValueThatEndsWhileItMovesLeavesNoRow) {
  put_more(8);
  rig_.drive(0, 0).set_hanging(true);
  rig_.drive(0, 1).set_full(true);  // So some spares are their values' only rows.
  rig_.drive(0, 2).set_holding_writes(true);
  ASSERT_TRUE(within(20s, [&] { return disk().drives->at(0).saved_bytes == 0; }));
  ASSERT_FALSE(rig_.drive(0, 0).rows().empty());
  for (uint64_t number = 1; number <= last_; ++number) {
    ASSERT_TRUE(rig_.call(1, protocol::Erase{{}, rig_.now() + 5s, {key(number)}}));
  }
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(SeveralDrives, ALostOneKeepsTheRowsThatNobodyElseHas) {
  put_more(2 * kInAPool);
  lose_second_owner();
  rig_.drive(0, 0).set_failing(true);
  EXPECT_LT(count_readable(), last_);
  rig_.pass(30s);
  rig_.drive(0, 0).set_failing(false);
  rig_.pass(3s);
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, AStopThatBeginsAmidAMoveKeepsEveryLastCopy) {
  put_more(8);
  lose_second_owner();
  rig_.drive(0, 0).set_failing(true);
  ASSERT_TRUE(within(20s, [&] { return count_written(1) == last_; }));
  ASSERT_GT(count_rows(), last_);
  ASSERT_TRUE(goes(0, 3s));
  std::ranges::for_each(rig_.drives(0), &MemoryDrive::cut_power);
  boot_on({rig_.drive(0, 1), rig_.drive(0, 2)});
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(SeveralDrives, NoRemovalCountsOnAnOwnerUntilItHasEmptiedALostOne) {
  put_more(2 * kInAPool);
  rig_.drive(0, 0).set_failing(true);
  for (MemoryDrive& drive : rig_.drives(1)) {
    drive.set_failing(true);  // So nothing can be fetched.
  }
  count_readable();
  rig_.pass(5s);
  rig_.give({.action = protocol::Action::kRemoveOwner, .name = status(1).member.identity.name});
  rig_.pass(1s);
  EXPECT_NE(status(1).member.state, protocol::OwnerState::kRemoved);
}

TEST_F(SeveralDrives, OneThatHoldsItsWritesHoldsUpNoOthers) {
  rig_.drive(0, 0).set_holding_writes(true);
  put_more(2 * kInAPool);
  rig_.pass(3s);
  EXPECT_EQ(count_written(1), last_);
}

// No value lies on two, so gaps that are too small for it are of no use.
TEST_F(SeveralDrives, AStopCanWriteEveryCopyThatWasTaken) {
  put_more(2 * 3 * kInAPool);
  rig_.owner(0).set_disk_write_limit(1);
  put_more(4, /*pin=*/false, 700 * kKiB);
  lose_second_owner();
  rig_.set_sure(false);  // No eviction can help.
  EXPECT_TRUE(goes(0, 15s));
  EXPECT_EQ(count_written(), disk().copies);
}

}  // namespace
}  // namespace poolkv
