#include <gtest/gtest.h>

#include "base/random.h"
#include "unit/space/test_pool.h"

namespace poolkv::owner {
namespace {

void fill(TestPool& pool, uint64_t count, uint32_t size, BlockState state) {
  for (uint64_t index = 0; index < count; ++index) {
    ASSERT_TRUE(pool.add(size, state));
  }
}

TEST(Space, TakesAnySizeAcrossSegments) {
  TestPool pool(2 * kGiB + 100 * kMiB);
  Random random(1);
  for (int index = 0; index < 10000; ++index) {
    const auto size = static_cast<uint32_t>(random.below(uint64_t{1} << random.below(27)));
    ASSERT_TRUE(pool.add(size, random.below(2) == 0 ? BlockState::kSaved : BlockState::kCached));
  }
  EXPECT_GT(pool.share(BlockState::kSaved), 0.8);
}

TEST(Space, CountsUnpinnedValuesTooAmongThoseThatADrainMustMove) {
  TestPool pool(100 * kMiB);
  fill(pool, 10, kMiB, BlockState::kPinned);
  fill(pool, 20, kMiB, BlockState::kSaved);
  fill(pool, 40, kMiB, BlockState::kCached);
  EXPECT_EQ(pool.space().fill().pinned, 10);
  EXPECT_EQ(pool.space().fill().saved, 30);
}

TEST(Space, ATinyPoolGoesOnTakingValues) {
  TestPool pool(200 * kKiB);
  Random random(2);
  for (int index = 0; index < 10000; ++index) {
    const auto size = static_cast<uint32_t>(random.below(20 * kKiB));
    ASSERT_TRUE(pool.add(size, random.below(2) == 0 ? BlockState::kSaved : BlockState::kCached));
  }
  EXPECT_TRUE(pool.add(200 * kKiB, BlockState::kSaved));
  EXPECT_FALSE(pool.add(200 * kKiB + 1, BlockState::kSaved));
}

TEST(Space, EmptyValuesNeverOutnumberTheSlots) {
  TestPool pool(kMiB);
  fill(pool, 2 * pool::slot_limit(kMiB), 0, BlockState::kSaved);
  EXPECT_LT(pool.entries().size(), pool::slot_limit(kMiB));
}

TEST(Space, NorDoTheBlocksOfAPoolThatHasGrown) {
  constexpr uint64_t kGrown = 1100 * kMiB;
  constexpr uint64_t kKept = 130'000;
  TestPool pool(kGrown);
  pool.inherit_pages(kKept);
  fill(pool, 35'000, 4 * kKiB, BlockState::kCached);
  EXPECT_LT(pool.entries().size(), pool::slot_limit(kGrown));
  EXPECT_EQ(pool.space().count(BlockState::kSaved), kKept) << "cached copies go first";

  fill(pool, 35'000, 4 * kKiB, BlockState::kSaved);
  EXPECT_LT(pool.entries().size(), pool::slot_limit(kGrown));
  EXPECT_GT(pool.space().count(BlockState::kSaved), kKept);
}

TEST(Space, TheLargestValueFitsAmongTheSmallest) {
  TestPool pool(160 * kMiB);
  fill(pool, 50000, 4 * kKiB, BlockState::kSaved);
  fill(pool, 3, 64 * kMiB, BlockState::kSaved);
}

TEST(Space, StaysFullOnOddSizes) {
  TestPool pool(2 * kGiB);
  Random random(3);
  double fills = 0;
  for (int index = 0; index < 6000; ++index) {
    const auto size = static_cast<uint32_t>(256 * kKiB + random.below(8 * kMiB - 256 * kKiB));
    ASSERT_TRUE(pool.add(size, BlockState::kSaved));
    pool.poll();
    fills += index < 1000 ? 0 : pool.share(BlockState::kSaved);
  }
  EXPECT_GT(fills / 5000, 0.95);
}

// In the test's own time, in which an eviction takes a millisecond.
TEST(Space, NeverStallsWhenSizesSwingAmongLeases) {
  TestPool pool(512 * kMiB);
  Random random(4);
  for (int swing = 0; swing < 3; ++swing) {
    for (int index = 0; index < 4000; ++index) {
      const auto slot = pool.add(256 * kKiB, BlockState::kSaved);
      ASSERT_TRUE(slot);
      pool.set_busy(*slot, random.below(500) == 0);
      const auto older = static_cast<SlotId>(raw(*slot) - random.below(1500));
      if (pool.has(older)) {
        pool.touch(older);
      }
    }
    fill(pool, 100, 8 * kMiB, BlockState::kSaved);
  }
  EXPECT_LT(pool.longest_wait(), 20ms);
}

// Rooms a little smaller than the new size once passed for a headroom, so that every put waited.
TEST(Space, KeepsItsReserveWhenMixedSizesGiveWayToOne) {
  for (const uint32_t size : {256 * kKiB, 300 * kKiB}) {
    TestPool pool(kGiB);
    Random random(5);
    for (int index = 0; index < 5000; ++index) {
      fill(pool, 1, 256 * kKiB + random.below(kMiB), BlockState::kSaved);
    }
    int waits = 0;
    for (int index = 0; index < 4000; ++index) {
      for (int put = 0; put < 4; ++put) {
        waits += pool.try_add(size, BlockState::kSaved) ? 0 : 1;
      }
      pool.poll();
    }
    EXPECT_LT(waits, 16);
  }
}

TEST(Space, KeepsRoomForAsLargeAReadAsItHasLatelyHad) {
  TestPool pool(kGiB);
  const auto save_slowly = [&](int count) {
    for (; count > 0; --count) {
      pool.idle(100ms);
      fill(pool, 1, kMiB, BlockState::kSaved);
    }
  };
  const auto restore = [&](size_t blocks, bool awaits_evictions) {
    std::vector<SlotId> views;
    while (views.size() < blocks) {
      const auto slot = pool.try_add(kMiB, BlockState::kCached);
      ASSERT_TRUE(slot) << views.size();
      pool.set_busy(views.emplace_back(*slot), true);
      if (awaits_evictions) {
        pool.poll();
      }
    }
    for (const SlotId slot : views) {
      pool.set_busy(slot, false);
    }
  };
  save_slowly(1100);
  restore(30, /*awaits_evictions=*/true);
  save_slowly(100);
  restore(28, /*awaits_evictions=*/false);
  save_slowly(1100);
  EXPECT_GT(pool.share(BlockState::kSaved), 0.975);
}

// The share of the values that went while they were in the younger half.
double share_evicted_young(TestPool& pool, const std::function<void()>& add_some) {
  double young = 0;
  double all = 0;
  for (int round = 0; round < 600; ++round) {
    const auto before = pool.entries();
    add_some();
    size_t older = 0;
    for (const auto& [slot, entry] : before) {
      older += 1;
      all += pool.has(slot) ? 0 : 1;
      young += !pool.has(slot) && older > before.size() / 2 ? 1 : 0;
    }
  }
  return young / all;
}

TEST(Space, ABurstBeyondTheReserveEvictsInTurn) {
  TestPool pool(256 * kMiB);
  const auto burst = [&] {
    while (pool.try_add(kMiB, BlockState::kSaved)) {
    }
    fill(pool, 1, kMiB, BlockState::kSaved);
  };
  EXPECT_EQ(share_evicted_young(pool, burst), 0);
}

TEST(Space, AfterAQuietSpellBlocksAreMovedRatherThanEvicted) {
  TestPool pool(256 * kMiB);
  Random random(7);
  const auto small_then_large = [&] {
    for (int count = 0; count < 8; ++count) {
      fill(pool, 1, 256 * kKiB + random.below(kMiB), BlockState::kSaved);
    }
    pool.idle(25ms);
    const uint32_t large = 4 * kMiB + random.below(4 * kMiB);
    while (pool.try_add(large, BlockState::kSaved)) {
    }
    fill(pool, 1, large, BlockState::kSaved);
  };
  EXPECT_LT(share_evicted_young(pool, small_then_large), 0.01);
}

// The largest rooms soon lie between large blocks, where they cannot grow.
TEST(Space, ClearsAheadWhenSmallBlocksGiveWayToLarge) {
  TestPool pool(kGiB);
  Random random(8);
  fill(pool, 4000, 256 * kKiB, BlockState::kSaved);
  // So that neighbours do not go together.
  for (int index = 0; index < 12000; ++index) {
    pool.idle(1ms);
    if (const auto slot = static_cast<SlotId>(random.below(4000)); pool.has(slot)) {
      pool.touch(slot);
    }
  }
  int waits = 0;
  for (int index = 0; index < 100; ++index) {
    for (int polls = 0; polls < 12; ++polls) {  // Time for 48 moves, where 32 make a room.
      pool.poll();
    }
    if (!pool.try_add(8 * kMiB, BlockState::kSaved)) {
      waits += 1;
      fill(pool, 1, 8 * kMiB, BlockState::kSaved);
    }
  }
  EXPECT_LT(waits, 15);
}

TEST(Space, PutsLeaveRoomForAFetchWhileEvictionsAreSlow) {
  TestPool pool(256 * kMiB);
  fill(pool, 2000, 256 * kKiB, BlockState::kSaved);
  pool.masters_answer = false;
  while (pool.try_add(256 * kKiB, BlockState::kPending)) {
  }
  for (int fetch = 0; fetch < 4; ++fetch) {
    EXPECT_TRUE(pool.try_add(256 * kKiB, BlockState::kCached));
  }
}

// Values go in their turn wherever they lie, so a large block has to be given its range by moves.
TEST(Space, LargeBlocksEvictNothingOutOfTurnAmongPinsAndLeases) {
  TestPool pool(512 * kMiB);
  Random random(9);
  std::vector<SlotId> by_last_use;
  for (int index = 0; index < 1900; ++index) {
    const BlockState state = index % 10 == 0 ? BlockState::kPinned : BlockState::kSaved;
    const SlotId slot = *pool.add(256 * kKiB, state);
    pool.set_busy(slot, index % 100 == 1);
    if (state == BlockState::kSaved && !pool.is_busy(slot)) {
      by_last_use.insert(by_last_use.begin() + random.below(by_last_use.size() + 1), slot);
    }
  }
  for (const SlotId slot : by_last_use) {
    pool.idle(1ms);
    pool.touch(slot);
  }
  fill(pool, 40, 6 * kMiB, BlockState::kSaved);
  const auto is_gone = [&](SlotId slot) { return !pool.has(slot); };
  // One that was being moved in its turn goes a moment later.
  const auto gone = std::ranges::count_if(by_last_use, is_gone);
  EXPECT_GT(gone, 800);
  EXPECT_TRUE(std::ranges::none_of(std::span(by_last_use).subspan(gone + 24), is_gone));
}

TEST(Space, FetchesDoNotPushOutSavedValues) {
  TestPool pool(256 * kMiB);
  fill(pool, 1000, kMiB, BlockState::kSaved);
  const double before = pool.share(BlockState::kSaved);
  for (int index = 0; index < 2000; ++index) {
    pool.touch(*pool.add(kMiB, BlockState::kCached));
  }
  EXPECT_GT(pool.share(BlockState::kSaved), before - 0.03);
}

TEST(Space, AHotCopyOutlastsAStreamOfFetches) {
  TestPool pool(256 * kMiB);
  fill(pool, 1000, kMiB, BlockState::kSaved);
  const SlotId hot = *pool.add(kMiB, BlockState::kCached);
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(pool.has(hot));
    pool.touch(hot);
    fill(pool, 100, kMiB, BlockState::kCached);
  }
}

TEST(Space, MovesPinsOutOfTheWay) {
  TestPool pool(256 * kMiB);
  for (int index = 0; index < 300; ++index) {
    fill(pool, 1, 256 * kKiB, BlockState::kPinned);
    fill(pool, 2, 256 * kKiB, BlockState::kSaved);
  }
  fill(pool, 100, 8 * kMiB, BlockState::kSaved);
  EXPECT_EQ(pool.space().bytes(BlockState::kPinned), 256 * kKiB * 300);
}

// No gap is as large as a pin, so no pin can be copied anywhere, however much is evicted.
TEST(Space, PinsSlideWhenNoGapHoldsOne) {
  TestPool pool(256 * kMiB);
  for (int index = 0; index < 40; ++index) {
    fill(pool, 1, 4 * kMiB, BlockState::kPinned);
    fill(pool, 9, 256 * kKiB, BlockState::kSaved);
  }
  EXPECT_TRUE(pool.add(16 * kMiB, BlockState::kSaved));
  EXPECT_GT(pool.share(BlockState::kSaved), 0.2);
  EXPECT_LT(pool.longest_wait(), 200ms);
  EXPECT_TRUE(pool.add(96 * kMiB, BlockState::kSaved)) << "it is all that is not pinned";
}

// A block of 36 KiB fits none of the gaps, and neither does a pin. Gives the pins.
std::vector<SlotId> scatter_small_pins(TestPool& pool) {
  pool.masters_answer = false;
  std::vector<SlotId> pins;
  while (const auto pin = pool.try_add(24 * kKiB, BlockState::kPinned)) {
    pins.push_back(*pin);
    for (int count = 0; count < 4; ++count) {
      pool.try_add(4 * kKiB, BlockState::kSaved);
    }
  }
  // The end of the pool was kept for fetches.
  while (const auto rest = pool.try_add(4 * kKiB, BlockState::kCached)) {
    pool.space().save(*rest, {.is_pinned = true}, {});
  }
  pool.masters_answer = true;
  return pins;
}

TEST(Space, InALargePoolASmallBlockAmongPinsCostsFewEvictions) {
  TestPool pool(kGiB);
  scatter_small_pins(pool);
  const double saved = pool.share(BlockState::kSaved);
  for (int block = 0; block < 20; ++block) {
    ASSERT_TRUE(pool.add(36 * kKiB, BlockState::kPinned));
  }
  EXPECT_GT(pool.share(BlockState::kSaved), saved - 0.05);
}

TEST(Space, InALargePoolABlockAmongPinsAndManyLeasesGetsItsRoomInTime) {
  TestPool pool(kGiB);
  const std::vector<SlotId> pins = scatter_small_pins(pool);
  for (size_t index = 0; index < pins.size(); index += 4) {
    pool.set_busy(pins[index], true);
  }
  for (int block = 0; block < 20; ++block) {
    ASSERT_TRUE(pool.add(64 * kKiB, BlockState::kPinned));
  }
  EXPECT_LT(pool.longest_wait(), 200ms);
}

// Hardly any stretch between two leases has the room until a good part of the pool is evicted.
TEST(Space, WhereSlidingIsInVainEachRoundEvictsMore) {
  TestPool pool(kGiB);
  const std::vector<SlotId> pins = scatter_small_pins(pool);
  for (size_t index = 0; index < pins.size(); index += 2) {
    pool.set_busy(pins[index], true);
  }
  std::vector<SlotId> slots;
  for (const auto& [slot, entry] : pool.entries()) {
    slots.push_back(slot);
  }
  Random random(6);
  for (size_t left = slots.size(); left > 0; --left) {  // So that evictions are scattered.
    std::swap(slots[random.below(left)], slots[left - 1]);
    pool.idle(1ms);
    pool.touch(slots[left - 1]);
  }
  fill(pool, 20, 32 * kKiB, BlockState::kPinned);
  EXPECT_LT(pool.longest_wait(), 200ms);
}

// Nobody announces a lease, so the copy counts as free until a pin is about to slide over it.
TEST(Space, APinSlidesUpToACachedCopyThatIsLeasedAfterAll) {
  TestPool pool(13 * kMiB);
  const SlotId leased = pool.try_add(kMiB, BlockState::kCached).value();
  for (const uint32_t gap : {kMiB, 3 * kMiB}) {
    ASSERT_TRUE(pool.try_add(gap, BlockState::kCached));
    ASSERT_TRUE(pool.try_add(4 * kMiB, BlockState::kPinned));
  }
  pool.poll();
  pool.set_busy(leased, true);
  EXPECT_TRUE(pool.add(4 * kMiB, BlockState::kCached));
}

// Between two leases lie a pin and 3.5 MiB, which is too little for another pin or for the put.
TEST(Space, APutThatPinsAndLeasesLeaveNoPlaceForDoesNotEmptyThePool) {
  TestPool pool(240 * kMiB);
  for (int index = 0; index < 40; ++index) {
    pool.set_busy(pool.try_add(4 * kMiB, BlockState::kPinned).value(), index % 2 == 1);
    for (int count = 0; count < 7; ++count) {
      ASSERT_TRUE(pool.try_add(256 * kKiB, BlockState::kSaved));
    }
  }
  pool.set_busy(pool.try_add(10 * kMiB, BlockState::kCached).value(), true);
  EXPECT_FALSE(pool.add(6 * kMiB, BlockState::kSaved));
  EXPECT_GT(pool.share(BlockState::kSaved), 0.1);
  EXPECT_LT(pool.longest_wait(), 200ms);
}

TEST(Space, AFetchDoesNotWaitLongForBlocksThatItsOwnReadHolds) {
  TestPool pool(80 * kMiB);
  pool.are_busy_blocks_leased = false;
  std::vector<SlotId> held;
  for (int index = 0; index < 8; ++index) {
    for (const BlockState state : {BlockState::kCached, BlockState::kPinned, BlockState::kCached}) {
      ASSERT_TRUE(pool.try_add(state == BlockState::kPinned ? 4 * kMiB : kMiB, state));
    }
    held.push_back(pool.try_add(4 * kMiB, BlockState::kCached).value());
  }
  pool.poll();
  for (const SlotId slot : held) {
    pool.set_busy(slot, true);
  }
  EXPECT_FALSE(pool.add(3 * kMiB, BlockState::kCached));
  EXPECT_LT(pool.longest_wait(), 200ms);
}

// The most bytes besides pins that lie between two leased blocks.
uint64_t widest_room(const TestPool& pool, uint64_t pool_bytes) {
  std::map<uint64_t, TestPool::Entry> by_offset;
  for (const auto& [slot, entry] : pool.entries()) {
    by_offset[entry.extent.offset] = entry;
  }
  uint64_t widest = 0;
  uint64_t begin = 0;  // Of the stretch, with its pins taken out.
  for (const auto& [offset, entry] : by_offset) {
    if (entry.busy) {
      widest = std::max(widest, offset - begin);
      begin = offset + pool.footprint(entry.extent.size);
    } else if (entry.state == BlockState::kPinned) {
      begin += pool.footprint(entry.extent.size);
    }
  }
  return std::max(widest, pool_bytes - begin);
}

TEST(Space, ABlockGetsAllTheRoomThatPinsAndLeasesLeave) {
  constexpr uint64_t kPool = 24 * kMiB;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    TestPool pool(kPool);
    Random random(seed);
    const uint64_t percent_pinned = random.below(60);
    const uint64_t percent_leased = random.below(3) * 4;
    for (int count = 0; count < 150 && pool.share(BlockState::kPinned) < 0.8; ++count) {
      const auto size = static_cast<uint32_t>(random.below(2 * kMiB >> random.below(5)));
      const BlockState loose = random.below(4) == 0 ? BlockState::kCached : BlockState::kSaved;
      ASSERT_TRUE(pool.add(size, random.below(100) < percent_pinned ? BlockState::kPinned : loose))
          << "seed " << seed;
    }
    pool.settle();
    for (const auto& [slot, entry] : pool.entries()) {
      pool.set_busy(slot, random.below(100) < percent_leased);
    }
    const BlockState state = seed % 2 == 0 ? BlockState::kCached : BlockState::kSaved;
    EXPECT_TRUE(pool.add(widest_room(pool, kPool), state)) << "seed " << seed;
  }
}

// So that neighbours do not go together.
void use_in_random_order(TestPool& pool, Random& random) {
  std::vector<SlotId> slots;
  for (const auto& [slot, entry] : pool.entries()) {
    slots.push_back(slot);
    std::swap(slots.back(), slots[random.below(slots.size())]);
  }
  for (const SlotId slot : slots) {
    pool.idle(1ms);
    pool.touch(slot);
  }
}

// The large blocks soon lie in some windows themselves, where evictions alone would help at last.
TEST(Space, LargeBlocksAmongScatteredPinsDoNotEmptyThePool) {
  TestPool pool(4 * kGiB);
  Random random(10);
  for (int index = 0; index < 102; ++index) {
    fill(pool, 1, 8 * kMiB, BlockState::kPinned);
    fill(pool, 128, 256 * kKiB, BlockState::kSaved);
  }
  use_in_random_order(pool, random);
  fill(pool, 2048, 256 * kKiB, BlockState::kSaved);
  use_in_random_order(pool, random);
  fill(pool, 8, 64 * kMiB, BlockState::kSaved);
  EXPECT_GT(pool.share(BlockState::kSaved), 0.65);  // All but the pins and an eighth of the pool.
  EXPECT_LT(pool.longest_wait(), 200ms);
}

TEST(Space, PinsThatFillThePoolRefuseAtOnceUntilOneGoes) {
  TestPool pool(64 * kMiB);
  fill(pool, 64, kMiB, BlockState::kPinned);
  EXPECT_EQ(pool.space().longest_wait(kMiB), 0s);
  pool.remove(SlotId{7});
  EXPECT_TRUE(pool.try_add(kMiB, BlockState::kSaved));
}

TEST(Space, LeasesThatFillThePoolRefuseUntilOneEnds) {
  for (const BlockState state : {BlockState::kSaved, BlockState::kCached}) {
    TestPool pool(64 * kMiB);
    while (const auto slot = pool.add(kMiB, state)) {
      pool.set_busy(*slot, true);
    }
    EXPECT_FALSE(pool.add(kMiB, BlockState::kSaved));
    EXPECT_LT(pool.longest_wait(), 200ms);
    pool.set_busy(SlotId{7}, false);
    EXPECT_TRUE(pool.add(kMiB, BlockState::kSaved));
  }
}

TEST(Space, APutThatWouldNotMakeRoomIsNotWaitedFor) {
  TestPool pool(64 * kMiB);
  ASSERT_TRUE(pool.try_add(4 * kKiB, BlockState::kPending));
  while (const auto slot = pool.try_add(kMiB, BlockState::kSaved)) {
    pool.set_busy(*slot, true);
  }
  EXPECT_FALSE(pool.add(2 * kMiB, BlockState::kSaved));
  EXPECT_LT(pool.longest_wait(), 200ms);
}

TEST(Space, PutsThatAreUndecidedThroughAFailoverAreWaitedFor) {
  TestPool pool(64 * kMiB);
  while (pool.try_add(kMiB, BlockState::kPending)) {
  }
  EXPECT_FALSE(pool.add(kMiB, BlockState::kSaved));
  EXPECT_GT(pool.longest_wait(), 2s);
}

TEST(Space, AnOutageOfTheMastersDoesNotEmptyThePool) {
  TestPool pool(256 * kMiB);
  fill(pool, 500, kMiB, BlockState::kSaved);
  pool.masters_answer = false;
  while (pool.try_add(kMiB, BlockState::kPinned)) {
  }
  for (int polls = 0; polls < 5000; ++polls) {
    pool.poll();
  }
  EXPECT_GT(pool.share(BlockState::kSaved), 0.8);
}

}  // namespace
}  // namespace poolkv::owner
