#include "owner/space/eviction/eviction_policy.h"

#include <gtest/gtest.h>

#include <map>

#include "base/bytes.h"
#include "base/random.h"
#include "master/core/retention/retention_planner.h"
#include "master/core/shard_state/record_table.h"

namespace poolkv::owner {
namespace {

// Holds a fixed number of values, follows the root's plan, and remembers all that it has evicted.
class Cache {
 public:
  explicit Cache(uint32_t capacity) : keys_(capacity) {}

  // Puts the key if it is missing.
  bool hits(uint64_t key, protocol::ChainPosition position = {}) {
    if (position.index == 0) {
      pass_time();
    } else {
      now_ += 3ms;  // The order holds only for a save that takes less than kTailHandicap.
    }
    if (has(key)) {
      policy_.touch(slots_[key], now_);
      return true;
    }
    const SlotId slot = slots_.size() < keys_.size() ? SlotId(slots_.size()) : evict();
    keys_[raw(slot)] = key;
    slots_[key] = slot;
    policy_.add(slot, kMiB, position, last_uses_[key], now_);
    policy_.list(slot);
    return false;
  }

  bool has(uint64_t key) const { return slots_.contains(key); }
  void idle(Duration span) { now_ += span; }

 private:
  void pass_time() {
    now_ += 10ms;
    planner_.add(policy_.take_counts());
    if (planner_.is_due(now_)) {
      planner_.replan(slots_.size() * kMiB, now_);
    }
    policy_.follow(planner_.plan(now_), now_);
  }

  SlotId evict() {
    const SlotId slot = *policy_.next_victim(now_);
    last_uses_[keys_[raw(slot)]] = policy_.pack_last_use(slot);
    slots_.erase(keys_[raw(slot)]);
    policy_.unlist(slot);
    return slot;
  }

  EvictionPolicy policy_;
  Time now_{1h};
  master::RetentionPlanner planner_{now_};
  std::vector<uint64_t> keys_;
  std::map<uint64_t, SlotId> slots_;
  std::map<uint64_t, protocol::LastUse> last_uses_;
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

constexpr uint16_t kLength = 40;

// Fills the cache with 5,000 unread keys, and then saves the keys from 0 as a chain.
void save_chain(Cache& cache, Duration pause_after_each) {
  for (uint64_t key = 0; key < 5000; ++key) {
    cache.hits(kUnread + key);
  }
  for (uint16_t index = 0; index < kLength; ++index) {
    cache.hits(index, {index, kLength});
    cache.idle(pause_after_each);
  }
}

TEST(EvictionPolicy, AChainGoesFromItsTail) {
  Cache cache(1000);
  save_chain(cache, 0ms);
  for (uint64_t key = 5000; cache.has(0); ++key) {
    cache.hits(kUnread + key);
    for (uint64_t index = 1; index < kLength; ++index) {
      ASSERT_TRUE(cache.has(index - 1) || !cache.has(index)) << "an orphan at " << index;
    }
  }
}

// Its head is older than its tail even with the handicap, and so goes first.
TEST(EvictionPolicy, AChainThatWasSavedSlowlyLeavesOrphansForLessLongThanItsSaveTook) {
  Cache cache(1000);
  save_chain(cache, 7ms);  // With a block's own 3 ms, that is the time of one other put.
  uint64_t key = 5000;
  while (cache.has(0)) {
    cache.hits(kUnread + key++);
  }
  for (int puts = 0; puts < kLength; ++puts) {
    cache.hits(kUnread + key++);
  }
  for (uint64_t index = 0; index < kLength; ++index) {
    EXPECT_FALSE(cache.has(index)) << "an orphan at " << index;
  }
}

// Under LRU no value is ever hit, so only the uses that come too late can show what is wanted.
TEST(EvictionPolicy, LearnsFromValuesThatItHasEvicted) {
  Cache cache(1000);
  int hits = 0;
  for (uint64_t round = 0; round < 20000; ++round) {
    hits += cache.hits(round % 700) && round >= 10000 ? 1 : 0;
    cache.hits(kUnread + round);
  }
  EXPECT_GT(hits, 9000);
}

TEST(EvictionPolicy, LearnsAsSoonAfterAQuietSpell) {
  for (const Duration spell : {0h, 1h, 10h}) {
    Cache cache(1000);
    cache.idle(spell);
    int hits = 0;
    for (uint64_t round = 0; round < 4000; ++round) {
      hits += cache.hits(round % 700) ? 1 : 0;
      cache.hits(kUnread + round);
    }
    EXPECT_GT(hits, 1800) << in_seconds(spell);
  }
}

TEST(EvictionPolicy, AReadThatIsReportedTwiceCountsOnce) {
  EvictionPolicy policy;
  const Time start{1h};
  policy.add(SlotId{0}, kMiB, {}, protocol::LastUse::kUnknown, start);
  policy.touch(SlotId{0}, start + 1s);
  policy.touch(SlotId{0}, start + 1s + 50ms);
  EXPECT_EQ(policy.take_counts().reused.size(), 1);
}

TEST(EvictionPolicy, OwnersWithOtherClocksAgreeOnAnEvictedKeysPause) {
  const Time root{100h};
  const Time first{3h};
  const Time second{7min};
  EvictionPolicy evictor;
  EvictionPolicy holder;
  evictor.follow({.clock = root}, first);
  holder.follow({.clock = root}, second);
  evictor.add(SlotId{0}, kMiB, {}, protocol::LastUse::kUnknown, first);
  holder.add(SlotId{0}, kMiB, {}, evictor.pack_last_use(SlotId{0}), second + 50s);
  EXPECT_EQ(holder.take_counts().reused.at(0).age_bucket, protocol::age_bucket(50s));
}

TEST(EvictionPolicy, AChainThatShardsHaveHalfForgottenReturnsInOneClass) {
  const Time start{1h};
  protocol::RetentionPlan plan{.clock = start, .lru_seconds = 10};
  plan.seconds.fill(10);
  const auto classes_after = [&](Duration pause) {
    EvictionPolicy policy;
    policy.follow(plan, start);
    policy.add(SlotId{0}, kMiB, {0, 8}, protocol::LastUse::kUnknown, start);
    policy.take_counts();
    policy.add(SlotId{1}, kMiB, {0, 8}, policy.pack_last_use(SlotId{0}), start + pause);
    policy.add(SlotId{2}, kMiB, {1, 8}, protocol::LastUse::kUnknown, start + pause);
    return policy.take_counts().entered.size();
  };
  EXPECT_EQ(classes_after(39s), 2);
  EXPECT_EQ(classes_after(41s), 1);
}

TEST(EvictionPolicy, NonsenseFromAnOwnerOrTheRootLeavesLru) {
  const Time start{1h};
  master::RetentionPlanner planner(start);
  planner.add({.entered = {{255, 1}, {0, UINT32_MAX}}, .reused = {{255, 0, 1}, {0, 255, 1}}});
  planner.replan(UINT64_MAX, start + 1s);
  protocol::RetentionPlan plan = planner.plan(Time::max());
  EXPECT_TRUE(std::ranges::all_of(plan.seconds, [](float each) { return std::isfinite(each); }));

  plan.seconds.fill(NAN);
  EvictionPolicy policy;
  policy.follow(plan, start);
  policy.add(SlotId{0}, kKiB, {}, protocol::LastUse{UINT32_MAX}, start + 1s);
  policy.add(SlotId{1}, kMiB, {}, protocol::LastUse::kUnknown, start);
  policy.list(SlotId{0});
  policy.list(SlotId{1});
  EXPECT_EQ(policy.next_victim(start + 2s), SlotId{1});
}

// In a table of this many records, how many of as many latest evictions have left no ghost.
int64_t forgotten_evictions(size_t records) {
  master::RecordTable table;
  Random random(1);
  while (table.size() < records) {
    table.put({.value = {.key = {random.next(), random.next()}}});
  }
  std::vector<Digest> keys;
  while (keys.size() < 16 * records) {
    keys.push_back({random.next(), random.next()});
    table.remember_evicted(keys.back(), protocol::LastUse{3});
  }
  EXPECT_EQ(table.last_use_of_evicted(keys.front()), protocol::LastUse::kUnknown);
  return std::ranges::count_if(std::span(keys).last(records), [&](const Digest& key) {
    return table.last_use_of_evicted(key) != protocol::LastUse{3};
  });
}

// One forgotten block would be kept for less long than the rest of its chain, and so break it.
TEST(Ghosts, NoRecentEvictionIsForgotten) {
  EXPECT_EQ(forgotten_evictions(128), 0);
}

// Some queues get more than their share by chance. It is worst at this size, when the pages that
// have yet to split are fullest. journal/space.md says why that is enough.
TEST(Ghosts, ALargeTableForgetsHardlyAnyRecentEvictions) {
  constexpr int64_t kRecords = 114'688;
  EXPECT_LT(forgotten_evictions(kRecords), kRecords * 15 / 1000);
}

}  // namespace
}  // namespace poolkv::owner
