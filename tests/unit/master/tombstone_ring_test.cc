#include "master/core/shard_state/tombstone_ring.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <thread>

#include "base/random.h"

namespace poolkv::master {
namespace {

TEST(TombstoneRing, AgreesWithAListAndAMapThroughGrowthAndSettling) {
  Random random(1);
  TombstoneRing ring;
  std::deque<Tombstone> unsettled;
  std::map<Digest, LogIndex> newest;
  LogIndex settled{};
  // Few stripes, so that chains are long.
  const auto draw_key = [&] {
    return Digest{random.below(1 + random.below(500)), random.below(3)};
  };
  for (uint64_t step = 3; step < 60'000; ++step) {
    const Tombstone tombstone{LogIndex{step / 3}, draw_key()};
    ring.add(tombstone);
    unsettled.push_back(tombstone);
    newest[tombstone.key] = tombstone.index;
    if (const Digest key = draw_key(); random.below(10) == 0) {
      ring.settle_key(key);
      newest.erase(key);
    }
    if (random.below(step / 30 + 1) == 0) {
      settled = LogIndex{raw(settled) + random.below(step / 3 - raw(settled))};
      LogIndex last{};
      for (; unsettled.front().index <= settled; unsettled.pop_front()) {
        last = unsettled.front().index;
      }
      ASSERT_EQ(ring.settle_through(settled), last);
      ASSERT_TRUE(std::ranges::equal(ring.all(), unsettled, {}, &Tombstone::key, &Tombstone::key));
    }
    const Digest key = draw_key();
    ASSERT_EQ(ring.has(key), newest[key] > settled);
  }
}

TEST(TombstoneRing, IsReadInOneStripeWhileOthersAreChangedAndAllAreSettled) {
  TombstoneRing ring;
  const Digest settling{1, 0};
  const Digest lasting{2, 0};
  for (uint64_t index = 1; index < 100; ++index) {
    ring.add({LogIndex{2 * index}, {index, 1}});
    ring.settle_through(LogIndex{2 * index - 2});
    ring.add({LogIndex{2 * index}, settling});
    ring.add({LogIndex{2 * index + 1}, lasting});
    ASSERT_FALSE(ring.may_grow(20));
    const std::jthread writer([&] {
      ring.settle_through(LogIndex{2 * index});
      for (uint64_t other = 0; other < 20; ++other) {
        ring.add({LogIndex{2 * index + 2}, {other, 1}});
      }
    });
    ASSERT_TRUE(ring.has(lasting));
    ASSERT_FALSE(ring.has({3, 0}));
  }
}

}  // namespace
}  // namespace poolkv::master
