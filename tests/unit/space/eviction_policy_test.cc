#include "owner/space/eviction/eviction_policy.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "master/core/shard_state/record_table.h"

namespace poolkv::owner {
namespace {

// Holds a fixed number of values, and remembers the uses of all that it has evicted.
class Cache {
 public:
  explicit Cache(uint32_t capacity) : keys_(capacity) {}

  // Puts the key if it is missing.
  bool hits(uint64_t key, protocol::ChainPosition position = {}) {
    now_ += 10ms;
    policy_.go_by(policy_.learned());
    if (has(key)) {
      policy_.touch(slots_[key], now_);
      return true;
    }
    const SlotId slot = slots_.size() < keys_.size() ? SlotId(slots_.size()) : evict();
    keys_[raw(slot)] = key;
    slots_[key] = slot;
    policy_.reset(slot);
    policy_.describe(slot, position, past_uses_[key]);
    policy_.enter(slot, now_);
    return false;
  }

  bool has(uint64_t key) const { return slots_.contains(key); }

 private:
  SlotId evict() {
    const SlotId slot = *policy_.least_worth(now_);
    past_uses_[keys_[raw(slot)]] = policy_.uses(slot);
    slots_.erase(keys_[raw(slot)]);
    policy_.leave(slot);
    return slot;
  }

  EvictionPolicy policy_;
  Time now_{1h};
  std::vector<uint64_t> keys_;
  std::map<uint64_t, SlotId> slots_;
  std::map<uint64_t, uint8_t> past_uses_;
};

constexpr uint64_t kUnread = 1'000'000;

// The share of hits, in the second half, on 500 keys from `first` with four unread puts after each.
double hits_in_a_flood(Cache& cache, uint64_t first) {
  Random random(first);
  int hits = 0;
  for (uint64_t round = 0; round < 20000; ++round) {
    hits += cache.hits(first + random.below(500)) && round >= 10000 ? 1 : 0;
    for (uint64_t index = 0; index < 4; ++index) {
      cache.hits(kUnread * first + 4 * round + index);
    }
  }
  return hits / 10000.0;
}

TEST(EvictionPolicy, AFloodDoesNotPushOutWhatIsRead) {
  Cache cache(1000);
  EXPECT_GT(hits_in_a_flood(cache, 1000), 0.9);  // LRU gets about a third.
}

TEST(EvictionPolicy, OldFavouritesMakeWayForNewOnes) {
  Cache cache(1000);
  hits_in_a_flood(cache, 1000);
  EXPECT_GT(hits_in_a_flood(cache, 2000), 0.9);
  EXPECT_FALSE(cache.has(1000));
}

TEST(EvictionPolicy, AChainGoesFromItsTail) {
  constexpr uint16_t kLength = 40;
  Cache cache(1000);
  for (uint64_t key = 0; key < 5000; ++key) {
    cache.hits(kUnread + key);
  }
  for (uint16_t index = 0; index < kLength; ++index) {
    cache.hits(index, {index, kLength});
  }
  for (uint64_t key = 5000; cache.has(0); ++key) {
    cache.hits(kUnread + key);
    for (uint64_t index = 1; index < kLength; ++index) {
      ASSERT_TRUE(cache.has(index - 1) || !cache.has(index)) << "an orphan at " << index;
    }
  }
}

TEST(EvictionPolicy, AReadThatIsReportedTwiceCountsOnce) {
  EvictionPolicy policy;
  const Time start{1h};
  policy.reset(SlotId{0});
  policy.enter(SlotId{0}, start);
  policy.touch(SlotId{0}, start + 1s);
  policy.touch(SlotId{0}, start + 1s + 50ms);
  EXPECT_EQ(policy.uses(SlotId{0}), 2);
}

// One forgotten block would be kept for less long than the rest of its chain, and so break it.
TEST(Ghosts, NoRecentEvictionIsForgotten) {
  master::RecordTable table;
  Random random(1);
  std::vector<Digest> keys;
  for (int count = 0; count < 2000; ++count) {
    keys.push_back({random.next(), random.next()});
    table.remember_evicted(keys.back(), 3);
  }
  for (const Digest& key : std::span(keys).last(128)) {
    EXPECT_EQ(table.evicted_uses(key), 3);
  }
  EXPECT_EQ(table.evicted_uses(keys.front()), 0);
}

}  // namespace
}  // namespace poolkv::owner
