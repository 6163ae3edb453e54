// Stops that meet an inheritance or a bad disk must end, and lose nothing.
#include <gtest/gtest.h>

#include "base/random.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class HardStops : public testing::Test {
 protected:
  static constexpr uint32_t kSize = 32 * kKiB;
  static constexpr uint64_t kInAPool = Rig::kPoolBytes / kSize;

  explicit HardStops(size_t owners = 2, bool has_keepers = false,
                     uint64_t disk_bytes = 4 * Rig::kPoolBytes)
      : rig_(owners, 2s, has_keepers, disk_bytes) {}

  static Digest key(uint64_t number) { return {number << 54, number}; }

  void put_more(uint64_t count, bool pin = false, uint32_t size = kSize) {
    for (; count > 0; --count) {
      protocol::Commit request = rig_.reserve(key(++last_), size).value();
      request.pin = pin;
      ASSERT_TRUE(rig_.call(0, request));
      rig_.pass(10ms);
    }
    rig_.pass(1s);
  }

  uint64_t count_readable() {
    uint64_t count = 0;
    for (uint64_t number = 1; number <= last_; ++number) {
      const protocol::Read read{
          .deadline = rig_.now() + 1s, .budget_bytes = kMiB, .keys = {key(number)}};
      const auto done = std::get<protocol::ReadDone>(rig_.call(0, read).value());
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

  void write_nothing_more() {
    rig_.owner(0).set_disk_write_limit(1);
    rig_.owner(1).set_disk_write_limit(1);
  }

  bool both_go(Duration span) {
    return within(span, [&] {
      const bool has_first_gone = rig_.owner(0).try_to_go(false, rig_.now());
      return rig_.owner(1).try_to_go(false, rig_.now()) && has_first_gone;
    });
  }

  void lose_masters(size_t host) {
    rig_.set_latency(host, 1h);
    rig_.owner(host).on_link_down(LinkId{1}, rig_.now());
  }

  void send_away(size_t host) {
    ASSERT_TRUE(rig_.owner(host).announce_restart(rig_.now()));
    ASSERT_TRUE(within(2s, [&] { return rig_.owner(host).may_stop_for_restart(rig_.now()); }));
  }

  void stop_both() {
    rig_.owner(0).leave();
    rig_.owner(1).leave();
  }

  void boot_both() {
    rig_.restart(0);
    rig_.restart(1);
    ASSERT_TRUE(within(5s, [&] {
      return std::ranges::none_of(rig_.master().status(rig_.now()).owners, protocol::is_reclaiming,
                                  &protocol::OwnerStatus::member);
    }));
  }

  Rig rig_;
  uint64_t last_ = 0;
};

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

// It cannot tell that from the fleet's shutdown, and its own host may be about to go for good.
TEST_F(HardStopsWithKeepers, AnOrderedDrainOutlastsACutBesideAReboot) {
  put_more(8);  // Nobody reads these back.
  write_nothing_more();
  put_more(8);
  rig_.give({protocol::Action::kDrainOwner,
             rig_.master().status(rig_.now()).owners.at(0).member.identity.name});
  send_away(1);
  EXPECT_FALSE(goes(0, 30s, /*is_overdue=*/true));
  rig_.restart(1, {});
  rig_.pass(1s);
  ASSERT_TRUE(goes(1));
  rig_.pass(1s);
  lose_masters(0);
  rig_.pass(2s);  // Its last answer is no longer recent.
  EXPECT_FALSE(goes(0, 30s, /*is_overdue=*/true));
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
    put_more(1, /*pin=*/true, std::min(pages, disk.free_pages() - 12) * owner::kDiskPageBytes);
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
  rig_.drive(0).spoil_sector(rig_.drive(0).row_of(key(1))->value.id);
  ASSERT_TRUE(goes(0));
  EXPECT_FALSE(goes(1, 30s, /*is_overdue=*/true));
  EXPECT_EQ(rig_.owner(1).graceful_stop().last_copies(), 1);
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
  rig_.drive(0).spoil_sector(rig_.drive(0).row_of(key(1))->value.id);
  ASSERT_TRUE(goes(0));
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

TEST_F(HardStops, WithoutMastersAnOwnerWithABadDiskGoesAfterTheOther) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  lose_masters(0);
  lose_masters(1);
  ASSERT_TRUE(goes(0));
  EXPECT_TRUE(goes(1, 5s, /*is_overdue=*/true));
}

TEST_F(HardStops, WithoutMastersAnOwnerWithABadDiskStaysForACopyThatWasNotRead) {
  rig_.drive(1).set_failing(true);
  put_more(8);
  lose_masters(0);
  lose_masters(1);
  rig_.owner(0).set_scrub_rate(0);
  rig_.drive(0).spoil_sector(rig_.drive(0).row_of(key(1))->value.id);
  ASSERT_TRUE(goes(0));
  EXPECT_FALSE(goes(1, 30s, /*is_overdue=*/true));
  EXPECT_EQ(rig_.owner(1).graceful_stop().last_copies(), 1);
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
  EXPECT_TRUE(rig_.owner(0).graceful_stop().can_nobody_take());
}

TEST_F(HardStopsAmongThree, PinsAreLeftToADiskOnlyOnceNoOwnerHasMasters) {
  put_more(4, /*pin=*/true);
  lose_masters(0);
  lose_masters(1);
  EXPECT_FALSE(goes(0, 30s, /*is_overdue=*/true));
  lose_masters(2);
  EXPECT_FALSE(goes(0));
  EXPECT_TRUE(goes(0, 5s, /*is_overdue=*/true));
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
    drive.work_for(rig_.owner(0), rig_.now());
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
