// Owners that start without some of their drives, or on others, and get them back later.
#include "unit/cores/several_drives.h"

namespace poolkv {
namespace {

class LackingDrives : public SeveralDrives {
 protected:
  using Drives = std::deque<MemoryDrive>;

  static Drives blank() { return {MemoryDrive(3 * kDriveBytes)}; }

  static Drives joined(Drives some, const Drives& others) {
    some.insert(some.end(), others.begin(), others.end());
    return some;
  }

  // As if the masters had restarted since these were last written.
  static Drives after_roll_call(Drives drives) {
    for (MemoryDrive& drive : drives) {
      drive.label().master_runs = {protocol::MasterRun{1}};
    }
    return drives;
  }

  Drives& present() { return rig_.drives(0); }

  // The first owner stops with the last copies, and starts without one drive.
  Drives leave_one_out() {
    put_more(9);
    lose_second_owner();
    EXPECT_TRUE(goes(0));
    const Drives left_out{rig_.drive(0, 1)};
    boot_on(after_roll_call({rig_.drive(0, 0), rig_.drive(0, 2)}));
    rig_.pass(2s);
    return left_out;
  }

  // The first owner uses a blank drive, and the wait for its own cannot end, since one of their
  // values does not read at the other holder. It then has the last copies of some new values.
  Drives fill_a_blank_one() {
    put_more(2 * kInAPool);
    EXPECT_TRUE(goes(0));
    const Drives own = present();
    for (MemoryDrive& drive : rig_.drives(1)) {
      drive.spoil_sector(own.front().rows().at(1).value.id);
    }
    boot_on(blank());
    EXPECT_TRUE(within(20s, [&] { return disk().state == protocol::DiskState::kWorking; }));
    put_more(8);
    EXPECT_TRUE(disk().lacks_kept_disk());
    lose_second_owner();
    return own;
  }

  bool needs_the_order() {
    const bool has_waited = !finishes() && *status().report.awaits_order;
    rig_.give({.action = protocol::Action::kReclaimDisks});
    return has_waited && finishes() && count_readable() == last_;
  }
};

TEST_F(LackingDrives, LastCopiesOnABlankOneOutlastTheReturnOfTheOthers) {
  const Drives own = fill_a_blank_one();
  ASSERT_TRUE(goes(0));
  const Drives covered = present();
  boot_on(own);
  EXPECT_FALSE(finishes());
  EXPECT_TRUE(disk().lacks_kept_disk());

  boot_on(joined(present(), covered));
  rig_.pass(100ms);
  EXPECT_FALSE(disk().lacks_kept_disk());
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(LackingDrives, TwoThatWereUsedInTurnDoNotPassForAThird) {
  const Drives own = fill_a_blank_one();
  const Drives first = present();
  boot_on({own.at(1), own.at(2)});
  rig_.pass(2s);
  const Drives second = present();
  for (const Drives& drives : {first, joined(first, second)}) {
    boot_on(drives);
    EXPECT_FALSE(finishes());
  }
  boot_on(joined(present(), {own.at(0)}));
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

// Only the drive that was written last has the last round's label.
TEST_F(LackingDrives, OneWhoseLabelLagsIsWholeAgainBesideTheOthers) {
  put_more(8);
  rig_.drive(0, 0).set_holding_syncs(true);
  put_more(8);
  lose_second_owner();
  rig_.end(0);
  rig_.drive(0, 0).set_holding_syncs(false);
  rig_.drive(0, 0).cut_power();
  const Drives others{rig_.drive(0, 1), rig_.drive(0, 2)};
  boot_on({rig_.drive(0, 0)});
  EXPECT_FALSE(finishes());
  rig_.set_sure(false);
  EXPECT_TRUE(goes(0, 15s)) << "a stop counts on it, and so needs no master";
  rig_.set_sure(true);

  boot_on(joined(present(), others));
  EXPECT_TRUE(finishes()) << "though some values are on no drive";
}

TEST_F(LackingDrives, ASnapshotBesideAMissingOneDoesNotPassWhenThatReturns) {
  put_more(8);
  const MemoryDrive snapshot = rig_.drive(0, 0);
  put_more(8);
  lose_second_owner();
  const Drives own = present();
  boot_on({snapshot});
  EXPECT_FALSE(finishes());
  boot_on({rig_.drive(0, 0), own.at(1), own.at(2)});
  EXPECT_FALSE(finishes());

  boot_on(joined(present(), {own.at(0)}));
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(LackingDrives, AClosedOneNeedsNoOrderHoweverManyRunsItHasMissed) {
  const Drives left_out = leave_one_out();
  rig_.restart(0);  // A crash forgets nothing while the masters stay.
  rig_.pass(2s);
  for (int runs = 0; runs < 2; ++runs) {
    ASSERT_TRUE(goes(0));
    boot_on(after_roll_call(present()));
    rig_.pass(2s);
  }
  ASSERT_TRUE(goes(0));
  boot_on(after_roll_call(joined(left_out, present())));
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(LackingDrives, NorDoesOneThatOpensLateWithTheLastLabel) {
  put_more(9);
  lose_second_owner();
  ASSERT_TRUE(goes(0));
  Drives drives = after_roll_call(present());
  ++drives.front().label().drives->round;
  drives.front().set_hanging(true);
  boot_on(drives);
  rig_.pass(4s);
  rig_.drive(0, 0).set_hanging(false);
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(), last_);
}

// The run that crashed may have heard of a value's end, which masters on a backup have forgotten.
TEST_F(LackingDrives, NoRunVouchesForOneBeyondAPowerCutOfAll) {
  const Drives left_out = leave_one_out();
  rig_.end(0);
  for (MemoryDrive& drive : present()) {  // So that their own rows keep no doubt.
    while (!drive.rows().empty()) {
      drive.clear(drive.rows().back().id);
    }
  }
  boot_on(after_roll_call(present()));
  rig_.pass(2s);
  ASSERT_TRUE(goes(0));
  ASSERT_TRUE(rig_.drive(0, 0).label().is_closed_cleanly);
  last_ = 0;
  boot_on(after_roll_call(joined(left_out, present())));
  EXPECT_TRUE(needs_the_order());
}

TEST_F(LackingDrives, NorDoesOneThatHasHeardOfAnEndAndOfNoCommitSince) {
  const Drives left_out = leave_one_out();
  const Digest ended = rig_.drive(0, 0).rows().back().value.key;
  ASSERT_TRUE(rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {ended}}));
  rig_.set_sure(false);  // So no lease is renewed.
  ASSERT_TRUE(goes(0, 15s));
  rig_.set_sure(true);
  last_ = 0;
  boot_on(after_roll_call(joined(left_out, present())));
  EXPECT_TRUE(needs_the_order());
}

TEST_F(LackingDrives, ANewDiskTakesNoCopyUntilTheRootKnowsOfIt) {
  rig_.end(0);
  rig_.give({.action = protocol::Action::kRemoveOwner,
             .name = status(0).member.identity.name,
             .is_forced = true});
  boot_on(blank());
  for (int steps = 0; steps < 200; ++steps) {
    const protocol::KeptPool pool = *status().member.pool;
    const bool does_root_know =
        *pool.disk_mark != protocol::DiskMark{} && !pool.unused_disk->is_none;
    ASSERT_TRUE(does_root_know || disk().state == protocol::DiskState::kOpening);
    rig_.pass(10ms);
  }
  EXPECT_EQ(disk().state, protocol::DiskState::kWorking);
}

TEST_F(LackingDrives, NoHeirAwaitsADiskThatWasNeverLabelled) {
  rig_.end(0);
  rig_.give({.action = protocol::Action::kRemoveOwner,
             .name = status(0).member.identity.name,
             .is_forced = true});
  Drives drives = blank();
  drives.front().set_holding_syncs(true);
  boot_on(drives);
  rig_.owner(1).set_disk_write_limit(1);
  rig_.pass(1s);
  put_more(8);  // These end with the pools.
  rig_.restart(1);
  boot_on(blank());
  EXPECT_TRUE(finishes(0) && finishes(1));
}

}  // namespace
}  // namespace poolkv
