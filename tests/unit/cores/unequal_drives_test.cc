// A drive's trouble must cost no values. Each test has a budget: the bytes that are evicted may
// exceed those that are put, or moved off a lost drive, only by the disk's headroom.
#include "unit/cores/several_drives.h"

namespace poolkv {
namespace {

// The first owner has a large drive and a small one. The second has room for everything.
class UnequalDrives : public SeveralDrives {
 protected:
  static constexpr uint64_t kOnLarge = 3 * kInAPool;
  static constexpr uint64_t kOnSmall = 3 * kInAPool / 2;
  // With the gap that the charge leaves between two drives.
  static constexpr uint64_t kHeadroom = (kOnLarge + kOnSmall) / owner::kDiskPerHeadroom + 1;

  UnequalDrives() { use_drives({kOnLarge}); }

  // Each has room for so many values. The drives that it has already stay.
  void use_drives(const std::vector<uint64_t>& sizes) {
    std::deque<MemoryDrive> drives = has_own_drives_ ? rig_.drives(0) : std::deque<MemoryDrive>{};
    while (drives.size() < sizes.size()) {
      drives.emplace_back(sizes[drives.size()] * kSize);
    }
    rig_.pass(2s);
    boot_on(drives);
    has_own_drives_ = true;
    EXPECT_TRUE(finishes(0, 90s));
  }

  // The oldest values are then all on the large drive.
  void fill_one_after_the_other() {
    put_more(kOnLarge);
    use_drives({kOnLarge, kOnSmall});
    put_more(kOnSmall);
  }

  uint64_t evictions() { return disk().evictions; }
  MemoryDrive& large() { return rig_.drive(0, 0); }
  MemoryDrive& small() { return rig_.drive(0, 1); }

  bool has_own_drives_ = false;
};

TEST_F(UnequalDrives, AStallEvictsNoMoreThanIsPut) {
  fill_one_after_the_other();
  const uint64_t before = evictions();
  large().set_holding_writes(true);
  put_more(20);
  large().set_holding_writes(false);
  rig_.pass(3s);
  EXPECT_LE(evictions() - before, 20 + kHeadroom);
}

TEST_F(UnequalDrives, NorDoesAWriteLineThatPilesUp) {
  fill_one_after_the_other();
  const uint64_t before = evictions();
  large().set_holding_writes(true);
  for (const uint64_t end = last_ + 40; last_ < end;) {
    ASSERT_TRUE(rig_.call(0, rig_.reserve(key(++last_), kSize).value()));
  }
  rig_.pass(1s);
  large().set_holding_writes(false);
  rig_.pass(3s);
  EXPECT_LE(evictions() - before, 40 + kHeadroom);
}

TEST_F(UnequalDrives, ARestartBesideASlowOneEvictsNothing) {
  use_drives({kOnLarge, kOnSmall});
  put_more(2 * kOnSmall + 20);  // They take turns, so only the small one is full.
  large().set_holding_syncs(true);
  rig_.restart(0);
  rig_.pass(4s);
  large().set_holding_syncs(false);
  ASSERT_TRUE(finishes());
  EXPECT_EQ(count_readable(1), last_);
}

TEST_F(UnequalDrives, OneThatAilsAgainAndAgainKeepsItsRowsAndLeavesRoomForAStop) {
  fill_one_after_the_other();
  const uint64_t before = evictions();
  large().set_full(true);
  for (int round = 0; round < 10; ++round) {
    put_more(4);
  }
  EXPECT_LE(evictions() - before, 40 + kHeadroom);
  EXPECT_GT(large().rows().size(), kOnLarge - 40);
  rig_.set_sure(false);  // No eviction can help.
  EXPECT_TRUE(goes(0, 15s));
  EXPECT_EQ(count_written(), disk().copies);
}

TEST_F(UnequalDrives, OneThatIsLostCostsNoMoreThanItsOwnRoom) {
  fill_one_after_the_other();
  const uint64_t before = evictions();
  small().set_failing(true);
  ASSERT_TRUE(within(60s, [&] { return disk().drives->at(1).saved_bytes == 0; }));
  rig_.pass(3s);
  EXPECT_LE(evictions() - before, kOnSmall + kHeadroom);
}

TEST_F(UnequalDrives, PinsThatFillTheOnlySoundOneStopNoPut) {
  use_drives({kOnLarge, 8});
  put_more(20, /*pin=*/true);
  put_more(20);
  large().set_hanging(true);
  for (int round = 0; round < 8; ++round) {  // It ails at first, and is then lost.
    put_more(2);
  }
  EXPECT_EQ(count_readable(1), last_);
}

TEST_F(UnequalDrives, OneThatTakesNoSyncAtAStartIsEmptied) {
  use_drives({kOnLarge, kOnSmall});
  put_more(16, /*pin=*/true);
  ASSERT_TRUE(goes(0));
  small().set_failing(true);
  rig_.restart(0);
  EXPECT_TRUE(finishes(0, 30s));
  rig_.pass(2s);
  EXPECT_GE(large().rows().size(), last_);
}

TEST_F(UnequalDrives, OneThatHasAllTheRoomIsWrittenAtItsOwnLimit) {
  put_more(kOnLarge);
  use_drives({kOnLarge, kOnSmall});
  constexpr uint64_t kLimit = kSize / 4;
  rig_.owner(0).set_disk_write_limit(kLimit);
  const Time began = rig_.now();
  put_more(kInAPool - 20);
  const double allowed = kLimit * in_seconds(rig_.now() - began + owner::kDiskWriteBurst);
  EXPECT_GT(small().rows().size(), 0);
  EXPECT_LE(small().rows().size(), allowed / kSize + 1);
}

}  // namespace
}  // namespace poolkv
