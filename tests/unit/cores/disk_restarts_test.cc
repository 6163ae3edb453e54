// What a disk gives back to its owner's successor, and how an owner stops with one.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class DiskRestarts : public testing::Test {
 protected:
  static constexpr uint32_t kSize = 32 * kKiB;
  static constexpr uint64_t kInAPool = Rig::kPoolBytes / kSize;

  // Of two owners each holds every value, and the first one's copies cannot be repaired elsewhere.
  explicit DiskRestarts(size_t owners = 2, bool has_keepers = false, uint64_t pools_on_a_disk = 4)
      : rig_(owners, 2s, has_keepers, pools_on_a_disk * Rig::kPoolBytes) {}

  static Digest key(uint64_t number) { return {number << 54, number}; }

  void put_more(uint64_t count, bool pin = false) {
    for (; count > 0; --count) {
      protocol::Commit request = rig_.reserve(key(++last_), kSize).value();
      request.pin = pin;
      ASSERT_TRUE(rig_.call(0, request));
      rig_.pass(10ms);
    }
    rig_.pass(1s);
  }

  void put_tiny_values(uint64_t count) {
    for (; count > 0; --count) {
      ASSERT_TRUE(rig_.call(0, rig_.reserve({count << 48, ~count}).value()));
      rig_.pass(1ms);
    }
    rig_.pass(1s);
  }

  uint64_t count_readable(size_t host = 0) {
    uint64_t count = 0;
    for (uint64_t number = 1; number <= last_; ++number) {
      const protocol::Read read{
          .deadline = rig_.now() + 1s, .budget_bytes = kMiB, .keys = {key(number)}};
      const auto done = std::get<protocol::ReadDone>(rig_.call(host, read).value());
      count += is_leased(done.results.at(0).status) ? 1 : 0;
    }
    return count;
  }

  template <class Condition>
  bool within(Duration span, Condition condition) {
    for (const Time end = rig_.now() + span; rig_.now() < end; rig_.pass(50ms)) {
      if (condition()) {
        return true;
      }
    }
    return false;
  }

  bool goes(size_t host, Duration span = 5s, bool is_overdue = false) {
    rig_.owner(host).leave();
    return within(span, [&] { return rig_.owner(host).try_to_go(is_overdue, rig_.now()); });
  }

  bool finishes(size_t host) {
    return within(5s, [&] { return status(host).member.pool->awaited.empty(); });
  }

  void boot_on(const std::array<MemoryDrive, 2>& drives) {
    for (const size_t host : {0, 1}) {
      rig_.drive(host) = drives.at(host);
      rig_.restart(host);
    }
  }

  // As if the masters had restarted since the disk's last sync.
  void restart_after_roll_call(size_t host) {
    rig_.drive(host).label().master_runs = {protocol::MasterRun{1}};
    rig_.restart(host, {});
  }

  void order(protocol::Action action, const std::string& name = "") {
    constexpr LinkId kOperator{99};
    rig_.frontend().on_link_up(kOperator, protocol::Party::kOperator, "tool", kNewestFormat);
    const protocol::ToMaster order = protocol::Order{action, name};
    ASSERT_TRUE(rig_.frontend().on_batch(kOperator, encode(order, kNewestFormat), rig_.now()));
    rig_.pass(500ms);
    rig_.frontend().on_link_down(kOperator);
  }

  void write_nothing_more() {
    rig_.owner(0).set_disk_write_limit(1);
    rig_.owner(1).set_disk_write_limit(1);
  }

  protocol::OwnerStatus status(size_t host) {
    return rig_.master().status(rig_.now()).owners.at(host);
  }
  protocol::OwnerReport report(size_t host = 0) { return rig_.owner(host).report(rig_.now()); }

  Rig rig_;
  uint64_t last_ = 0;
};

TEST_F(DiskRestarts, AllOwnersShutDownAndEveryValueComesBack) {
  put_more(2 * kInAPool);
  put_more(4, /*pin=*/true);
  write_nothing_more();
  put_more(8);
  ASSERT_EQ(rig_.drive(0).row_of(key(last_)), nullptr);
  ASSERT_TRUE(goes(0) && goes(1));

  restart_after_roll_call(0);
  restart_after_roll_call(1);
  ASSERT_TRUE(finishes(0) && finishes(1));
  const uint64_t pulls = rig_.pulls();
  EXPECT_EQ(count_readable(0) + count_readable(1), 2 * last_);
  EXPECT_EQ(rig_.pulls(), pulls);
}

TEST_F(DiskRestarts, AnOwnerGoesOnlyOnceItHasWrittenAllOut) {
  write_nothing_more();
  put_more(8);
  rig_.drive(0).set_holding_writes(true);
  EXPECT_FALSE(goes(0, 1500ms));
  rig_.drive(0).set_holding_writes(false);
  EXPECT_TRUE(goes(0));
  EXPECT_NE(rig_.drive(0).row_of(key(last_)), nullptr);
}

TEST_F(DiskRestarts, AfterACrashTheRecordsDecide) {
  put_more(4);
  const MemoryDrive before = rig_.drive(0);
  ASSERT_TRUE(rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {key(1)}}));
  rig_.drive(0) = before;
  rig_.restart(0);
  ASSERT_TRUE(finishes(0));
  EXPECT_EQ(rig_.drive(0).row_of(key(1)), nullptr);
  EXPECT_EQ(*report().reclaimed_copies, status(1).copies);
  EXPECT_EQ(count_readable(), 3);
}

TEST_F(DiskRestarts, ADamagedPinIsNotClaimed) {
  put_more(2, /*pin=*/true);
  rig_.drive(0).damage(rig_.drive(0).row_of(key(1))->value.id);
  rig_.restart(0);
  ASSERT_TRUE(finishes(0));
  EXPECT_EQ(*report().reclaimed_copies, status(1).copies - 1);
}

TEST_F(DiskRestarts, AnHeirHasSeenWhatItsPredecessorHas) {
  put_more(1);
  rig_.drive(0).label().observed_commits.at(1).term = Term{77};
  rig_.restart(0);
  EXPECT_EQ(rig_.owner(0).links().observed_commits().at(1).term, Term{77});
}

TEST_F(DiskRestarts, AnUnclosedDiskWaitsForTheOrderThroughEveryRestart) {
  put_more(4);
  restart_after_roll_call(0);
  EXPECT_FALSE(finishes(0));
  rig_.restart(0);
  EXPECT_FALSE(finishes(0));
  ASSERT_TRUE(goes(0));
  rig_.restart(0);
  EXPECT_FALSE(finishes(0));
  EXPECT_TRUE(*report().awaits_order);
  EXPECT_EQ(count_readable(), 4) << "from the other holder";
  EXPECT_EQ(*report().reclaimed_copies + report().disk->copies + report().saved_bytes, 0);

  order(protocol::Action::kReclaimDisks);
  EXPECT_TRUE(finishes(0));
  EXPECT_EQ(*report().reclaimed_copies, status(1).copies);
}

TEST_F(DiskRestarts, AnOldCopyOfAClosedDiskWaitsToo) {
  ASSERT_TRUE(goes(0));
  const MemoryDrive old = rig_.drive(0);
  rig_.restart(0);
  ASSERT_TRUE(finishes(0) && goes(0));
  rig_.drive(0) = old;
  restart_after_roll_call(0);
  EXPECT_FALSE(finishes(0));
  EXPECT_TRUE(*report().awaits_order);
}

TEST_F(DiskRestarts, NobodyWaitsForADiskWhoseValuesHaveAllBeenRepaired) {
  put_more(4);
  restart_after_roll_call(0);
  rig_.pass(protocol::kRepairAfterRestart);
  EXPECT_TRUE(finishes(0));
  EXPECT_FALSE(*report().awaits_order);
  EXPECT_EQ(*report().reclaimed_copies, 0);
}

TEST_F(DiskRestarts, LastCopiesOutlastADiskThatIsSlowToOpen) {
  put_more(4, /*pin=*/true);
  ASSERT_TRUE(goes(1) && goes(0));
  rig_.drive(1).label() = {};
  rig_.restart(1);
  rig_.drive(0).set_hanging(true);
  rig_.restart(0);
  rig_.pass(2s);
  EXPECT_TRUE(rig_.put_and_get());
  EXPECT_FALSE(finishes(0));

  rig_.drive(0).set_hanging(false);
  EXPECT_TRUE(finishes(0));
  EXPECT_EQ(count_readable(), 4);
}

TEST_F(DiskRestarts, LastCopiesOutlastStartsOnOtherDisks) {
  put_more(4, /*pin=*/true);
  ASSERT_TRUE(goes(1) && goes(0));
  const std::array own{rig_.drive(0), rig_.drive(1)};
  for (const uint64_t id : {0, 77}) {
    for (const size_t host : {0, 1}) {
      rig_.drive(host).label().id = id;
      rig_.restart(host);
    }
    EXPECT_FALSE(finishes(0) || finishes(1));
    EXPECT_EQ(rig_.drive(0).label().id, id);
  }
  for (const size_t host : {0, 1}) {
    rig_.drive(host) = own.at(host);
    rig_.restart(host);
  }
  ASSERT_TRUE(finishes(0) && finishes(1));
  EXPECT_EQ(count_readable(), 4);
}

TEST_F(DiskRestarts, OldCopiesOfTheDisksGiveWhatTheyHaveAndEndNoWait) {
  put_more(4);
  const std::array old{rig_.drive(0), rig_.drive(1)};
  boot_on(old);
  ASSERT_TRUE(finishes(0) && finishes(1));
  put_more(4);
  const std::array own{rig_.drive(0), rig_.drive(1)};

  boot_on(old);
  EXPECT_FALSE(finishes(0) || finishes(1));
  boot_on({rig_.drive(0), rig_.drive(1)});
  EXPECT_FALSE(finishes(0) || finishes(1));
  EXPECT_EQ(count_readable(), 4);

  boot_on(own);
  ASSERT_TRUE(finishes(0) && finishes(1));
  EXPECT_EQ(count_readable(), 8);
}

TEST_F(DiskRestarts, CopiesFromRunsThatCrashedEndNoWaitHoweverLongTheyAreUsed) {
  put_more(4);
  const std::array old{rig_.drive(0), rig_.drive(1)};
  put_more(4);
  rig_.pass(1s);
  const std::array own{rig_.drive(0), rig_.drive(1)};

  boot_on(old);
  EXPECT_FALSE(finishes(0) || finishes(1));
  boot_on({rig_.drive(0), rig_.drive(1)});  // By now they have had more syncs than the real ones.
  EXPECT_FALSE(finishes(0) || finishes(1));
  EXPECT_EQ(count_readable(), 4);

  boot_on(own);
  ASSERT_TRUE(finishes(0) && finishes(1));
  EXPECT_EQ(count_readable(), 8);
}

TEST_F(DiskRestarts, CopiesThatLackNoWriteAreAsGoodAsTheDisks) {
  put_more(4);
  write_nothing_more();
  put_more(4);  // These end with the pools, so no repair can end a wait.
  const std::array copies{rig_.drive(0), rig_.drive(1)};
  rig_.pass(5s);
  boot_on(copies);
  EXPECT_TRUE(finishes(0) && finishes(1));
}

TEST_F(DiskRestarts, TheMarksOfDisksAreNoNewsToAnyOwner) {
  put_more(1);
  rig_.pass(2s);  // The root gets each run's first mark.
  const auto seen = [&] {
    return std::pair(rig_.master().status(rig_.now()).version,
                     rig_.owner(0).links().observed_commits().at(raw(kRootGroup)).term_span.last);
  };
  const auto before = seen();
  const protocol::DiskMark mark = *status(0).member.pool->disk_mark;
  put_more(1);
  rig_.pass(1s);
  EXPECT_EQ(*status(0).member.pool->disk_mark, mark) << "a shard has taken it";

  rig_.drive(0).set_holding_syncs(true);
  put_more(1);
  rig_.set_full(true);
  rig_.drive(0).set_holding_syncs(false);
  rig_.pass(2s);
  rig_.set_full(false);
  rig_.pass(1s);
  EXPECT_GT(*status(0).member.pool->disk_mark, mark) << "no shard took it in time";
  EXPECT_EQ(seen(), before);
}

// Both owners have written values since `old_` was copied, and only the shards have heard of that.
class MarksOnShards : public DiskRestarts {
 protected:
  MarksOnShards() {
    put_more(4);
    rig_.pass(1s);
    old_ = {rig_.drive(0), rig_.drive(1)};
    rig_.set_heartbeats_lost(true);
  }

  void crash() {
    rig_.pass(2s);
    own_ = {rig_.drive(0), rig_.drive(1)};
    rig_.end(0);
    rig_.end(1);
    rig_.set_heartbeats_lost(false);
  }

  // Until `boot_on(own_)`, that one gives the heirs no lease.
  void crash_with_marks_on(GroupId shard, GroupId other) {
    rig_.drive(0).set_holding_syncs(true);
    rig_.drive(1).set_holding_syncs(true);
    put_more(4);
    rig_.set_stalled(other);
    rig_.drive(0).set_holding_syncs(false);
    rig_.drive(1).set_holding_syncs(false);
    crash();
    rig_.set_stalled(shard);
  }

  void expect_all_from_own_disks() {
    boot_on(own_);
    ASSERT_TRUE(finishes(0) && finishes(1));
    EXPECT_EQ(count_readable(), 8);
  }

  std::array<MemoryDrive, 2> old_{MemoryDrive(0), MemoryDrive(0)};
  std::array<MemoryDrive, 2> own_ = old_;
};

TEST_F(MarksOnShards, ShowOldCopiesThoughTheRootWasOutOfReach) {
  put_more(4);
  crash();
  boot_on(old_);
  EXPECT_FALSE(finishes(0) || finishes(1));
  EXPECT_TRUE(report().disk->lacks_kept_disk());
  expect_all_from_own_disks();
}

TEST_F(MarksOnShards, AreAwaitedFromEachThroughEveryRestart) {
  crash_with_marks_on(GroupId{2}, GroupId{1});
  rig_.drive(0) = old_[0];
  rig_.drive(1) = old_[1];
  for (int boots = 0; boots < 3; ++boots) {
    boot_on({rig_.drive(0), rig_.drive(1)});
    EXPECT_FALSE(finishes(0) || finishes(1));
  }
  rig_.set_stalled(std::nullopt);
  EXPECT_FALSE(finishes(0) || finishes(1));
  expect_all_from_own_disks();
}

TEST_F(MarksOnShards, LeaveTheRightDisksInUseWhileOneIsUnheard) {
  crash_with_marks_on(GroupId{2}, GroupId{1});
  boot_on(own_);
  rig_.pass(2s);
  boot_on({rig_.drive(0), rig_.drive(1)});
  rig_.pass(2s);
  EXPECT_EQ(report().disk->state, protocol::DiskState::kWorking);
  EXPECT_FALSE(report().disk->lacks_kept_disk());

  rig_.set_stalled(std::nullopt);
  ASSERT_TRUE(finishes(0) && finishes(1));
  EXPECT_FALSE(report().disk->lacks_kept_disk());
  EXPECT_EQ(count_readable(), 8);
  rig_.pass(1s);
  EXPECT_TRUE(rig_.drive(0).label().unconfirmed->empty());
}

TEST_F(MarksOnShards, HoldUpNoStop) {
  crash_with_marks_on(GroupId{2}, GroupId{1});
  boot_on(own_);
  rig_.pass(2s);
  ASSERT_FALSE(rig_.drive(0).label().unconfirmed->empty());
  ASSERT_TRUE(goes(0, 30s, /*is_overdue=*/true) && goes(1, 30s, /*is_overdue=*/true));

  rig_.set_stalled(std::nullopt);
  own_ = {rig_.drive(0), rig_.drive(1)};
  expect_all_from_own_disks();
}

// The owners have started on the disks of two other fleets.
class ForeignDisks : public DiskRestarts {
 protected:
  static constexpr protocol::FleetId kFormer{41};
  static constexpr protocol::FleetId kOther{42};

  ForeignDisks() {
    put_more(4);
    for (const auto& [host, fleet] : {std::pair(0, kFormer), std::pair(1, kOther)}) {
      order(protocol::Action::kRemoveOwner, status(host).member.identity.name);
      rig_.drive(host).label().fleet = fleet;
      rig_.drive(host).set_hanging(true);  // So that it joins this fleet all the same.
      rig_.restart(host);
      rig_.drive(host).set_hanging(false);
      rig_.pass(1s);
    }
  }

  void erase_disks_of(protocol::FleetId fleet) {
    rig_.give({.action = protocol::Action::kEraseDisks, .former_fleet = fleet});
    rig_.pass(1s);
  }
};

TEST_F(ForeignDisks, AreErasedOnlyIfTheOrderNamesTheirFleet) {
  ASSERT_EQ(*report(0).foreign_disk, kFormer);
  const size_t rows = rig_.drive(1).rows().size();
  ASSERT_TRUE(rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {key(1)}}));
  ASSERT_NE(rig_.drive(0).row_of(key(1)), nullptr);
  erase_disks_of(kFormer);
  EXPECT_EQ(*report(0).foreign_disk, protocol::FleetId{});
  EXPECT_EQ(report(0).disk->state, protocol::DiskState::kWorking);
  EXPECT_EQ(rig_.drive(0).row_of(key(1)), nullptr);
  put_more(1);
  EXPECT_NE(rig_.drive(0).row_of(key(last_)), nullptr);

  EXPECT_EQ(*report(1).foreign_disk, kOther);
  EXPECT_EQ(rig_.drive(1).label().fleet, kOther);
  EXPECT_EQ(rig_.drive(1).rows().size(), rows);
}

TEST_F(DiskRestarts, RepairFillsANewDiskWhileTheOldDiskIsAwaited) {
  put_more(2 * kInAPool);
  ASSERT_TRUE(goes(0));
  const MemoryDrive own = std::exchange(rig_.drive(0), MemoryDrive(4 * Rig::kPoolBytes));
  rig_.restart(0);
  rig_.pass(3s);
  const auto unrepaired = std::ranges::find_if(own.rows(), [&](const owner::DiskRow& row) {
    return !rig_.owner(0).copies().peek(row.value.id) && !rig_.owner(1).copies().peek(row.value.id);
  });
  ASSERT_NE(unrepaired, own.rows().end());
  rig_.drive(1).damage(unrepaired->value.id);
  EXPECT_TRUE(within(20s, [&] { return report().disk->copies == own.rows().size() - 1; }));
  EXPECT_FALSE(finishes(0));
  EXPECT_TRUE(report().disk->lacks_kept_disk());

  rig_.drive(0) = own;
  rig_.restart(0);
  ASSERT_TRUE(finishes(0));
  EXPECT_EQ(count_readable(), last_);
}

// Bugs 1532 and 1533.
TEST_F(DiskRestarts, NothingIsEvictedForRepairsToADiskThatIsStillOpening) {
  put_more(5 * kInAPool / 2);
  rig_.end(0);
  rig_.give({.action = protocol::Action::kRemoveOwner,
             .name = status(0).member.identity.name,
             .is_forced = true});
  rig_.drive(0) = MemoryDrive(4 * Rig::kPoolBytes);
  rig_.drive(0).set_hanging(true);
  rig_.restart(0);
  rig_.pass(8s);
  rig_.drive(0).set_hanging(false);
  EXPECT_TRUE(within(30s, [&] { return report().disk->copies > last_; }));
  EXPECT_EQ(report().evictions, 0);
}

TEST_F(DiskRestarts, ADiskThatTheLastRunDidWithoutIsStillTheAwaitedOne) {
  put_more(4);
  for (const size_t host : {0, 1}) {
    rig_.drive(host).set_unusable(true);
    rig_.restart(host);
    rig_.pass(1s);
    ASSERT_TRUE(finishes(host));
    rig_.drive(host).set_unusable(false);
  }
  put_more(4);  // These end with the pools.
  boot_on({rig_.drive(0), rig_.drive(1)});
  EXPECT_TRUE(finishes(0) && finishes(1));
  EXPECT_EQ(count_readable(), 4);
}

TEST_F(DiskRestarts, LastCopiesOutlastDisksThatFailAtFirst) {
  put_more(4, /*pin=*/true);
  ASSERT_TRUE(goes(1) && goes(0));
  for (const size_t host : {0, 1}) {
    rig_.drive(host).set_failing(true);
    rig_.restart(host);
  }
  EXPECT_FALSE(finishes(0) || finishes(1));
  rig_.drive(0).set_failing(false);
  ASSERT_TRUE(finishes(0));
  EXPECT_EQ(count_readable(), 4);
}

TEST_F(DiskRestarts, WhatAFailedSyncHasLostIsWrittenAgain) {
  rig_.owner(0).set_scrub_rate(0);
  MemoryDrive& drive = rig_.drive(0);
  drive.label().writer = {};
  ASSERT_TRUE(within(2s, [&] { return drive.label().writer != Incarnation{}; })) << "a sync";
  while (last_ < 32) {  // More than the probes after the errors could come upon.
    ASSERT_TRUE(rig_.call(0, rig_.reserve(key(++last_), kSize).value()));
  }
  rig_.pass(200ms);
  for (uint64_t number = 1; number <= last_; ++number) {
    drive.damage(drive.row_of(key(number))->value.id);
  }
  drive.set_failing(true);
  rig_.pass(1s);
  EXPECT_EQ(report().disk->state, protocol::DiskState::kFailing);
  const uint64_t written = report().disk->written_bytes;
  drive.set_failing(false);
  rig_.pass(2s);
  EXPECT_EQ(report().disk->written_bytes, written + last_ * kSize);

  ASSERT_TRUE(goes(1) && goes(0));
  rig_.restart(0);
  ASSERT_TRUE(finishes(0));
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(DiskRestarts, TheDiskOfARemovedOwnerIsEmptied) {
  put_more(4);
  order(protocol::Action::kRemoveOwner, status(0).member.identity.name);
  rig_.restart(0);
  rig_.pass(1s);
  EXPECT_EQ(rig_.owner(0).copies().disk().count(owner::DiskStage::kFound), 0);
  EXPECT_EQ(*report().reclaimed_copies, 0);
}

class LargeDiskRestarts : public DiskRestarts {
 protected:
  LargeDiskRestarts() : DiskRestarts(2, /*has_keepers=*/false, /*pools_on_a_disk=*/16) {}
};

TEST_F(LargeDiskRestarts, AClosedDiskHasNoRowOfAValueThatWasCleared) {
  put_tiny_values(12'000);  // More than are swept during a stop.
  ASSERT_TRUE(rig_.call(0, protocol::Clear{{}, rig_.now() + 5s}));
  ASSERT_TRUE(goes(0));
  EXPECT_TRUE(rig_.drive(0).label().is_closed_cleanly);
  EXPECT_EQ(rig_.drive(0).rows().size(), 0);
}

class DiskRestartsWithKeepers : public DiskRestarts {
 protected:
  DiskRestartsWithKeepers() : DiskRestarts(2, /*has_keepers=*/true) {}
};

TEST_F(DiskRestartsWithKeepers, BothTiersComeBack) {
  put_more(2 * kInAPool);
  const WriteId in_both = rig_.drive(0).row_of(key(last_))->value.id;
  write_nothing_more();
  put_more(8);
  const uint64_t on_disk = report().disk->copies;
  ASSERT_TRUE(rig_.owner(0).announce_restart(rig_.now()));
  ASSERT_TRUE(within(2s, [&] { return rig_.owner(0).may_stop_for_restart(rig_.now()); }));

  restart_after_roll_call(0);
  ASSERT_TRUE(finishes(0));
  EXPECT_EQ(*report().reclaimed_copies, status(1).copies);
  EXPECT_GE(report().disk->copies, on_disk);
  EXPECT_LE(report().disk->written_bytes, 8 * kSize);
  const owner::Copies& copies = rig_.owner(0).copies();
  EXPECT_TRUE(copies.is_on_disk(in_both) && copies.is_saved_in_memory(in_both));
}

TEST_F(DiskRestartsWithKeepers, ADiskInDoubtKeepsTheRowsOfWhatThePoolHas) {
  put_more(8);
  const uint64_t on_disk = report().disk->copies;
  restart_after_roll_call(0);
  ASSERT_TRUE(finishes(0));
  rig_.pass(1s);
  EXPECT_EQ(report().disk->copies, on_disk);
  EXPECT_EQ(report().disk->written_bytes, 0);
}

TEST_F(DiskRestartsWithKeepers, NothingIsEvictedForWantOfItsRowsClaim) {
  put_more(2 * kInAPool);
  restart_after_roll_call(0);
  ASSERT_FALSE(finishes(0));
  put_more(8);
  EXPECT_EQ(report().evictions, 0);
  EXPECT_EQ(count_readable(1), last_);
}

TEST_F(DiskRestartsWithKeepers, NothingIsEvictedFromDisksThatHaveYetToOpen) {
  put_more(2 * kInAPool);
  for (const size_t host : {0, 1}) {
    rig_.drive(host).set_hanging(true);
    rig_.restart(host, {});
  }
  rig_.pass(3s);
  put_more(kInAPool / 4);
  rig_.drive(0).set_hanging(false);
  rig_.drive(1).set_hanging(false);
  ASSERT_TRUE(finishes(0) && finishes(1));
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(DiskRestartsWithKeepers, ABadRowDoesNotCostAPinThatThePoolHasKept) {
  put_tiny_values(4 * protocol::kMostClaims);  // More than are checked at once.
  put_more(1, /*pin=*/true);
  rig_.drive(0).damage(rig_.drive(0).row_of(key(1))->value.id);
  order(protocol::Action::kRemoveOwner, status(1).member.identity.name);
  rig_.hold_checks(true);
  rig_.restart(0, {});
  rig_.pass(500ms);
  ASSERT_EQ(count_readable(), 0) << "it is wanted before its copy in the pool has been checked";

  rig_.hold_checks(false);
  ASSERT_TRUE(finishes(0));
  EXPECT_EQ(count_readable(), 1);
  EXPECT_EQ(report().disowned_copies, 0);
}

class Shutdowns : public DiskRestarts {
 protected:
  Shutdowns() : DiskRestarts(3) {}
};

TEST_F(Shutdowns, OnlyPinsMoveAway) {
  put_more(16);
  const uint64_t unpinned = status(0).copies;
  put_more(16, /*pin=*/true);
  ASSERT_GT(status(0).copies, unpinned);
  rig_.set_latency(1, 500ms);
  rig_.set_latency(2, 500ms);
  ASSERT_TRUE(goes(0, 20s));
  const owner::DiskCopies& disk = rig_.owner(0).copies().disk();  // It may be a former holder yet.
  EXPECT_EQ(disk.count(owner::DiskStage::kSaved), unpinned);
  EXPECT_EQ(disk.pins_in(owner::DiskStage::kSaved) + report().pinned_bytes, 0);
  rig_.pass(30s);
  EXPECT_EQ(status(0).copies, unpinned) << "it is awaited";
}

TEST_F(Shutdowns, NothingIsDrainedFromADiskThatIsStillOpening) {
  put_more(16);
  const uint64_t copies = status(0).copies;
  ASSERT_TRUE(goes(0));
  rig_.drive(0).set_hanging(true);
  rig_.restart(0);
  rig_.owner(0).leave();
  rig_.drive(0).set_hanging(false);
  rig_.pass(2s);
  ASSERT_TRUE(within(5s, [&] { return rig_.owner(0).try_to_go(false, rig_.now()); }));
  EXPECT_EQ(status(0).copies, copies);
  EXPECT_TRUE(rig_.drive(0).label().is_closed_cleanly);
}

TEST_F(Shutdowns, OnlyPinsKeepAnOwnerWithoutMasters) {
  put_more(1, /*pin=*/true);
  const size_t without = report(1).pinned_bytes == 0 ? 1 : 2;
  rig_.set_sure(false);
  rig_.set_full(true);
  EXPECT_TRUE(goes(without));
  EXPECT_FALSE(goes(0, 30s));
  ASSERT_TRUE(goes(0, 1s, /*is_overdue=*/true));
  EXPECT_NE(rig_.drive(0).row_of(key(last_)), nullptr);
}

TEST_F(Shutdowns, AllIsDrainedFromADiskThatCannotBeClosed) {
  put_more(16);
  rig_.drive(0).set_hanging(true);
  ASSERT_TRUE(goes(0, 30s));
  EXPECT_EQ(report().saved_bytes + report().disk->copies, 0);
}

TEST_F(Shutdowns, AllIsDrainedFromADiskThatFails) {
  write_nothing_more();
  put_more(16);
  rig_.drive(0).set_failing(true);
  ASSERT_TRUE(goes(0, 30s));
  EXPECT_EQ(report().saved_bytes + report().disk->copies, 0);
}

TEST_F(Shutdowns, AnOrderedDrainWaitsForWhatIsOnlyOnTheDisk) {
  put_more(2 * kInAPool);
  ASSERT_TRUE(goes(0));
  rig_.restart(0);
  ASSERT_TRUE(finishes(0));
  rig_.set_latency(1, 600ms);
  rig_.set_latency(2, 600ms);
  order(protocol::Action::kDrainOwner, status(0).member.identity.name);
  EXPECT_FALSE(report().is_spent);
  ASSERT_TRUE(goes(0, 120s));
  EXPECT_EQ(report().saved_bytes + report().disk->copies, 0);
}

TEST_F(Shutdowns, AnOrderedDrainWaitsForADiskThatIsStillOpening) {
  put_more(16);
  const uint64_t copies = status(0).copies;
  ASSERT_TRUE(goes(0));
  rig_.drive(0).set_hanging(true);
  rig_.restart(0);
  rig_.pass(7s);
  order(protocol::Action::kDrainOwner, status(0).member.identity.name);
  ASSERT_TRUE(report().leaving);
  EXPECT_FALSE(report().is_spent);
  EXPECT_EQ(status(0).copies, copies);
  rig_.drive(0).set_hanging(false);
  EXPECT_TRUE(within(30s, [&] { return report().is_spent && status(0).copies == 0; }));
}

TEST(MasterRuns, AreNotForgottenForBeingOutOfReach) {
  using protocol::MasterRun;
  owner::MasterRuns runs;
  runs.on_answer(LinkId{1}, {.disk = MasterId{1}, .run = MasterRun{1}}, /*is_suspect=*/true);
  runs.on_answer(LinkId{2}, {.disk = MasterId{2}, .run = MasterRun{2}}, /*is_suspect=*/false);
  EXPECT_EQ(runs.latest({{MasterRun{1}, MasterRun{2}, MasterRun{3}}}),
            (std::vector{MasterRun{2}, MasterRun{3}}));
}

TEST(MasterRuns, CountOnlyIfTheyAreMostVotersOfEveryGroup) {
  using protocol::MasterRun;
  owner::MasterRuns runs;
  // Of four masters, the first three vote in the root, and the last three in the shard.
  for (uint64_t master = 1; master <= 4; ++master) {
    protocol::CheckInReply reply{.disk = MasterId{master}, .run = MasterRun{master}};
    if (master < 4) {
      reply.standings.push_back({.group = kRootGroup, .voters = 3});
    }
    if (master > 1) {
      reply.standings.push_back({.group = GroupId{1}, .voters = 3});
    }
    runs.on_answer(LinkId{master}, reply, /*is_suspect=*/false);
  }
  EXPECT_FALSE(runs.are_most_voters({{MasterRun{1}, MasterRun{2}}}, 1));
  EXPECT_TRUE(runs.are_most_voters({{MasterRun{2}, MasterRun{3}}}, 1));
  runs.on_link_down(LinkId{2});
  EXPECT_FALSE(runs.are_most_voters({{MasterRun{2}, MasterRun{3}}}, 1));
  EXPECT_TRUE(runs.are_most_voters(runs.latest(), 1));
}

}  // namespace
}  // namespace poolkv
