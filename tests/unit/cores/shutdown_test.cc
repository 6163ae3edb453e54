// Stops that meet an inheritance or a bad disk must end, and lose nothing.
#include <gtest/gtest.h>

#include "base/random.h"
#include "unit/cores/hard_stops.h"

namespace poolkv {
namespace {

class HardStopsWithKeepers : public HardStops {
 protected:
  HardStopsWithKeepers() : HardStops(2, /*has_keepers=*/true) {}

  void expect_latest_on_both_disks(uint64_t count) {
    for (uint64_t age = 0; age < count; ++age) {
      EXPECT_NE(rig_.drive(0).row_of(key(last_ - age)), nullptr);
      EXPECT_NE(rig_.drive(1).row_of(key(last_ - age)), nullptr);
    }
  }
};

class HardStopsAmongThree : public HardStops {
 protected:
  HardStopsAmongThree() : HardStops(3) {}
};

TEST_F(HardStopsWithKeepers, HeirsThatAreStoppedBeforeTheirClaimsWriteTheirPoolsOut) {
  write_nothing_more();
  put_more(8);
  put_more(8, /*pin=*/true);
  rig_.hold_checks(true);
  rig_.restart(0, {});
  rig_.restart(1, {});
  stop_both();
  EXPECT_FALSE(goes(0, 15s, /*is_overdue=*/true));
  rig_.hold_checks(false);
  ASSERT_TRUE(both_go(8s));
  expect_latest_on_both_disks(last_);
}

// The parameter is how many milliseconds of claiming come before the stop.
class HardStopsAmidClaims : public HardStopsWithKeepers, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(AtAnyMoment, HardStopsAmidClaims, testing::Values(0, 60, 120, 180));

TEST_P(HardStopsAmidClaims, HeirsThatAreStoppedWhileTheyReclaimFullDisksMakeRoom) {
  put_more(5 * kInAPool);
  write_nothing_more();
  put_more(3 * protocol::kMostClaims, /*pin=*/false, 4 * kKiB);
  std::vector<Digest> unwritten;
  for (const owner::Copy& copy : rig_.owner(0).copies().by_slot()) {
    if (rig_.owner(0).copies().is_only_in_memory(copy.value.id)) {
      unwritten.push_back(copy.value.key);
    }
  }
  ASSERT_GT(unwritten.size(), 2 * protocol::kMostClaims) << "some must be claimed before any row";
  rig_.hold_checks(true);
  rig_.restart(0, {});
  rig_.restart(1, {});
  write_nothing_more();
  rig_.pass(1s);
  rig_.set_latency(0, 50ms);
  rig_.set_latency(1, 50ms);
  rig_.hold_checks(false);
  rig_.pass(GetParam() * 1ms);
  ASSERT_GT(*rig_.owner(0).report(rig_.now()).unreclaimed_copies, 0);
  stop_both();
  ASSERT_TRUE(both_go(30s));
  EXPECT_TRUE(std::ranges::all_of(unwritten, [&](const Digest& saved) {
    return rig_.drive(0).row_of(saved) != nullptr && rig_.drive(1).row_of(saved) != nullptr;
  }));
}

TEST_F(HardStopsWithKeepers, HeirsThatAreStoppedWhileTheirFullDisksAreInDoubtHaveRoom) {
  put_more(5 * kInAPool);
  write_nothing_more();
  put_more(32);
  for (const size_t host :
       {0, 1}) {  // With the disks in doubt, only the pools are claimed at first.
    rig_.drive(host).label().master_runs = {protocol::MasterRun{1}};
    rig_.restart(host, {});
  }
  rig_.pass(3s);
  stop_both();
  ASSERT_TRUE(both_go(30s));
  expect_latest_on_both_disks(32);
}

TEST_F(HardStopsWithKeepers, HeirsWithDisksInDoubtShutDownAndKeepTheDoubt) {
  put_more(2 * kInAPool);
  for (const size_t host : {0, 1}) {
    rig_.drive(host).label().master_runs = {protocol::MasterRun{1}};
    rig_.restart(host, {});
  }
  rig_.pass(3s);
  stop_both();
  ASSERT_TRUE(both_go(8s));
  EXPECT_FALSE(rig_.drive(0).label().is_closed_cleanly);
  expect_latest_on_both_disks(last_);
}

// It cannot tell that from the fleet's shutdown. Should its host go for good, `poolkv remove`
// refuses.
TEST_F(HardStopsWithKeepers, ADrainedOwnerThatIsCutOffLeavesEverythingOnItsDisk) {
  write_nothing_more();
  put_more(8);
  rig_.give({protocol::Action::kDrainOwner,
             rig_.master().status(rig_.now()).owners.at(0).member.identity.name});
  send_away(1);
  rig_.end(1);
  lose_masters(0);
  rig_.pass(2s);
  EXPECT_FALSE(goes(0, 30s));
  ASSERT_TRUE(goes(0, 5s, /*is_overdue=*/true));
  expect_all_on_closed_disk(0);
}

TEST_F(HardStops, AnUndecidedCopyIsLeftOnTheDiskForTheSuccessorToClaim) {
  put_more(1);
  put_one_undecided();
  stop_both();
  ASSERT_TRUE(both_go(5s));
  expect_all_on_closed_disk(0);
  expect_all_on_closed_disk(1);
}

class HardStopsOnSmallDisks : public HardStops {
 protected:
  HardStopsOnSmallDisks() : HardStops(2, /*has_keepers=*/false, Rig::kPoolBytes / 2) {}
};

TEST_F(HardStopsOnSmallDisks, WhatTheyCannotHoldIsEvictedBeforehand) {
  put_more(kInAPool * 3 / 4);
  const uint64_t before = count_readable();
  EXPECT_GT(before, kInAPool / 4);
  stop_both();
  ASSERT_TRUE(both_go(30s));
  rig_.restart(0, {});
  rig_.restart(1, {});
  rig_.pass(5s);
  EXPECT_EQ(count_readable(), before);
}

TEST_F(HardStopsOnSmallDisks, AVictimIsWrittenAfterAllIfItsEvictionIsNeverAnswered) {
  write_nothing_more();
  put_more(kInAPool * 3 / 4);
  rig_.set_latency(0, 1h);
  ASSERT_TRUE(rig_.reserve(key(++last_), kSize));
  const owner::DiskCharge& charge = rig_.owner(0).copies().disk_charge();
  ASSERT_GT(charge.unwritten_pages(owner::DiskCharge::Kind::kEvicting), 0);
  ASSERT_FALSE(goes(0, 100ms));
  lose_masters(0);
  EXPECT_TRUE(goes(0, 30s));
}

// The parameter is a seed.
class HardStopsAmongGaps : public HardStopsOnSmallDisks, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(InAnyOrder, HardStopsAmongGaps, testing::Range(0, 100));

TEST_P(HardStopsAmongGaps, PinsOfManySizesLeaveRoomForALargeOne) {
  constexpr std::array<uint32_t, 8> kPages{1, 1, 1, 1, 1, 2, 14, 40};
  const owner::DiskCopies& disk = rig_.owner(0).copies().disk();
  Random random(GetParam());
  std::vector<uint64_t> gaps;
  while (disk.free_pages() > 12) {
    const uint32_t pages = gaps.size() % 3 == 0 ? kPages.at(random.below(kPages.size())) : 1;
    put_more(1, /*pin=*/true,
             std::min<uint64_t>(pages, disk.free_pages() - 12) * owner::kDiskPageBytes);
    put_more(1, /*pin=*/false, 2 * owner::kDiskPageBytes);
    gaps.push_back(last_);
  }
  for (const uint64_t gap : gaps) {
    ASSERT_TRUE(rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {key(gap)}}));
  }
  put_more(1, /*pin=*/true, 80 * owner::kDiskPageBytes);
  stop_both();
  ASSERT_TRUE(both_go(30s));
  EXPECT_EQ(disk.pins_in(owner::DiskStage::kSaved), last_ - gaps.size());
}

TEST_F(HardStops, AShutdownOutlastsAPauseOfEveryDisk) {
  for (const Duration pause : {3s, 25s}) {
    write_nothing_more();
    put_more(16);
    rig_.drive(0).set_hanging(true);
    rig_.drive(1).set_hanging(true);
    stop_both();
    EXPECT_FALSE(both_go(pause));
    rig_.drive(0).set_hanging(false);
    rig_.drive(1).set_hanging(false);
    ASSERT_TRUE(both_go(5s));
    boot_both();
    EXPECT_EQ(count_readable(), last_);
    rig_.pass(10s);
  }
}

TEST_F(HardStops, WritesThatHaveFailedAreTriedAgain) {
  write_nothing_more();
  put_more(16);
  put_one_undecided();
  rig_.drive(0).set_full(true);
  rig_.drive(1).set_full(true);
  stop_both();
  EXPECT_FALSE(both_go(3s));
  rig_.drive(0).set_full(false);
  rig_.drive(1).set_full(false);
  ASSERT_TRUE(both_go(15s));
  expect_all_on_closed_disk(0);
  expect_all_on_closed_disk(1);
}

TEST_F(HardStops, AClosingThatHasHungIsTriedAgain) {
  put_more(16);
  ASSERT_TRUE(goes(0));
  rig_.drive(0).set_hanging(true);
  rig_.restart(0);
  rig_.pass(7s);
  rig_.drive(1).set_hanging(true);
  stop_both();
  EXPECT_FALSE(both_go(15s));
  rig_.drive(1).set_hanging(false);
  EXPECT_TRUE(both_go(15s));
  EXPECT_TRUE(rig_.drive(1).label().is_closed_cleanly);
}

TEST_F(HardStops, AnOwnerWithABadDiskCountsOnOneThatWasClosed) {
  write_nothing_more();
  put_more(8);
  put_more(8, /*pin=*/true);
  rig_.drive(1).set_failing(true);
  rig_.pass(2s);  // Until a sync has shown that.
  ASSERT_TRUE(goes(0));
  ASSERT_TRUE(goes(1, 15s));
  rig_.drive(1).set_failing(false);
  boot_both();
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(HardStops, AnOwnerWithABadDiskCountsOnNoCopyThatHasRotted) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  rig_.drive(0).damage(rig_.drive(0).row_of(key(1))->value.id);
  ASSERT_TRUE(goes(0));
  ASSERT_TRUE(goes(1, 15s));
  rig_.drive(1).set_failing(false);
  boot_both();
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(HardStops, AnOwnerWithABadDiskStaysForACopyThatTheClosedOneCouldNotRead) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  rig_.drive(0).spoil_every_sector_of(rig_.drive(0).row_of(key(1))->value.id);
  ASSERT_TRUE(goes(0, 15s));
  EXPECT_FALSE(goes(1, 30s, /*is_overdue=*/true));
  EXPECT_GE(rig_.owner(1).graceful_stop().last_copies(Urgency::kLastResort), 1);
}

TEST_F(HardStops, AnOwnerWithABadDiskCountsOnACopyThatWasMovedOffABadSector) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  rig_.drive(0).spoil_sector(rig_.drive(0).row_of(key(1))->value.id);
  ASSERT_TRUE(goes(0));
  ASSERT_TRUE(goes(1, 15s));
  rig_.drive(1).set_unusable(true);
  rig_.restart(0);
  rig_.pass(3s);
  EXPECT_EQ(count_readable(), last_);
}

TEST_F(HardStops, AnOwnerWhoseDiskFailsLateStaysForWhatItHadSparedTheClosedOne) {
  put_more(8);
  ASSERT_TRUE(goes(0));
  rig_.drive(1).set_failing(true);
  rig_.pass(2s);
  EXPECT_FALSE(goes(1, 30s, /*is_overdue=*/true));
  rig_.drive(1).set_failing(false);
  EXPECT_TRUE(goes(1, 15s, /*is_overdue=*/true));
}

TEST_F(HardStops, AnOwnerWithABadDiskDoesNotCountOnOneThatWentUnwritten) {
  write_nothing_more();
  put_more(8);
  rig_.drive(0).set_holding_writes(true);
  rig_.drive(1).set_failing(true);
  ASSERT_TRUE(goes(0, 15s));
  EXPECT_FALSE(goes(1, 30s, /*is_overdue=*/true));
}

TEST_F(HardStopsWithKeepers, AnHeirCountsOnWhatWasReadBackForItsPredecessor) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  ASSERT_TRUE(goes(0));
  rig_.restart(1, {});
  rig_.pass(1s);
  EXPECT_TRUE(goes(1, 15s));
}

TEST_F(HardStopsWithKeepers, AllIsReadBackForAHolderThatIsAway) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  send_away(1);
  rig_.owner(0).set_scrub_rate(0);
  rig_.drive(0).damage(rig_.drive(0).row_of(key(1))->value.id);
  const auto written = [&] { return rig_.owner(0).report(rig_.now()).disk->written_bytes; };
  const uint64_t before = written();
  ASSERT_TRUE(goes(0));
  EXPECT_EQ(written(), before + kSize);
  rig_.restart(1, {});
  rig_.pass(1s);
  EXPECT_TRUE(goes(1, 15s));
}

TEST_F(HardStopsWithKeepers, AnHeirStaysIfSomeCopyCouldNotBeReadBack) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  send_away(1);
  rig_.drive(0).spoil_every_sector_of(rig_.drive(0).row_of(key(1))->value.id);
  EXPECT_FALSE(goes(0, 15s));
  rig_.restart(1, {});
  ASSERT_TRUE(goes(0, 15s));
  rig_.restart(1, {});
  rig_.pass(1s);
  EXPECT_FALSE(goes(1, 30s, /*is_overdue=*/true));
}

class HardStopsAmongThreeKeepers : public HardStops {
 protected:
  HardStopsAmongThreeKeepers() : HardStops(3, /*has_keepers=*/true) {}
};

TEST_F(HardStopsAmongThreeKeepers, NoReadBackCoversWhatRepairBringsLater) {
  put_more(16);
  rig_.drive(2).set_failing(true);
  send_away(2);
  ASSERT_TRUE(goes(0, 30s, /*is_overdue=*/true));
  rig_.restart(2, {});
  rig_.pass(1s);
  rig_.give({protocol::Action::kDrainOwner,
             rig_.master().status(rig_.now()).owners.at(1).member.identity.name});
  rig_.pass(1s);
  ASSERT_TRUE(goes(1, 30s));
  rig_.pass(500ms);
  rig_.restart(2, {});
  rig_.pass(1s);
  EXPECT_FALSE(goes(2, 30s, /*is_overdue=*/true));
}

// It sees the same as one that is cut off from a fleet which has lost that disk.
TEST_F(HardStops, WithoutMastersAnOwnerWithABadDiskCountsOnNoClosedDisk) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  lose_masters(0);
  lose_masters(1);
  ASSERT_TRUE(goes(0));
  EXPECT_FALSE(goes(1, 30s, /*is_overdue=*/true));
  EXPECT_EQ(rig_.owner(1).graceful_stop().last_copies(Urgency::kLastResort), 9);
}

TEST_F(HardStops, WithoutMastersAnOwnerWithABadDiskCountsOnNoHoldersWord) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  lose_masters(0);
  lose_masters(1);
  EXPECT_FALSE(goes(1, 30s, /*is_overdue=*/true));
}

TEST_F(HardStopsAmongThree, WithoutMastersNoRecordCountsThatIsOlderThanADeath) {
  rig_.drive(0).set_failing(true);
  rig_.pass(2s);
  const size_t bystander = rig_.owner(1).report(rig_.now()).saved_bytes == 0 ? 1 : 2;
  rig_.restart(bystander);
  ASSERT_TRUE(within(1s, [&] { return rig_.owner(0).fleet().fences() > 0; }));
  for (const size_t host : {0, 1, 2}) {
    lose_masters(host);
  }
  EXPECT_FALSE(goes(0, 30s, /*is_overdue=*/true));
  EXPECT_EQ(rig_.owner(0).graceful_stop().last_copies(Urgency::kLastResort), 1);
}

TEST_F(HardStopsAmongThree, WithoutMastersPinsAreLeftToADiskOnceTheTimeIsOver) {
  put_more(4, /*pin=*/true);
  lose_masters(0);
  rig_.pass(2s);
  EXPECT_FALSE(goes(0, 30s));
  ASSERT_TRUE(goes(0, 5s, /*is_overdue=*/true));
  expect_all_on_closed_disk(0);
}

TEST_F(HardStopsAmongThree, NothingIsDrainedFromADiskThatIsOnlySlow) {
  write_nothing_more();
  put_more(96);
  const uint64_t pulls = rig_.pulls();
  MemoryDrive& drive = rig_.drive(0);
  drive.set_hanging(true);
  int turns = 0;
  for (; turns < 100 && !goes(0, 1500ms); ++turns) {
    drive.set_hanging(false);
    drive.work_for(rig_.owner(0), {}, rig_.now());
    drive.set_hanging(true);
  }
  EXPECT_GT(turns, 10);
  EXPECT_TRUE(drive.label().is_closed_cleanly);
  EXPECT_EQ(rig_.pulls(), pulls);
}

TEST_F(HardStops, RowsAreFreedManyAtATime) {
  const uint64_t rows = rig_.drive(0).pages();
  for (uint64_t number = 1; number <= rows + 512; ++number) {
    if (number == rows) {
      rig_.drive(0).set_holding_writes(true);
    }
    ASSERT_TRUE(rig_.call(0, rig_.reserve({number << 48, ~number}, 0).value()));
    rig_.pass(1ms);
  }
  rig_.set_latency(0, 100ms);
  stop_both();
  rig_.drive(0).set_holding_writes(false);
  EXPECT_TRUE(both_go(8s));
}

TEST_F(HardStopsAmongThree, DeletesDoNotPassForTheProgressOfADisk) {
  write_nothing_more();
  put_more(16);
  rig_.drive(0).set_hanging(true);
  uint64_t deleted = 0;
  while (!goes(0, 3s) && deleted < last_) {
    ASSERT_TRUE(rig_.call(1, protocol::Erase{{}, rig_.now() + 5s, {key(++deleted)}}));
  }
  EXPECT_LE(deleted, 4);
}

}  // namespace
}  // namespace poolkv
