#include "master/core/shard_state/tombstone_ring.h"

#include <absl/hash/hash.h>

#include <atomic>

namespace poolkv::master {

bool TombstoneRing::has(const Digest& key) const {
  const Position at = find(key);
  return at != 0 && !entry(at).is_settled_early;
}

const void* TombstoneRing::to_prefetch(const Digest& key, int step) const {
  const Position& newest = newest_[bucket_of(key)];
  const bool goes_on = step > 0 && newest >= std::atomic_ref(first_).load();
  return goes_on ? static_cast<const void*>(&entry(newest)) : &newest;
}

void TombstoneRing::add(const Tombstone& tombstone) {
  if (may_grow(1)) {
    grow();
  }
  entry(end_) = {tombstone};
  link(end_++);
}

void TombstoneRing::settle_key(const Digest& key) {
  if (const Position at = find(key); at != 0) {
    entry(at).is_settled_early = true;
  }
}

LogIndex TombstoneRing::settle_through(LogIndex index) {
  LogIndex last{};
  Position first = first_;
  for (; first < end_ && entry(first).tombstone.index <= index; ++first) {
    last = entry(first).tombstone.index;
  }
  std::atomic_ref(first_).store(first, std::memory_order_release);
  return last;
}

// A bucket lies within a stripe.
size_t TombstoneRing::bucket_of(const Digest& key) const {
  return (absl::HashOf(key) * kStripes + stripe_of(key)) & (newest_.size() - 1);
}

TombstoneRing::Position TombstoneRing::find(const Digest& key) const {
  const Position first = std::atomic_ref(first_).load(std::memory_order_acquire);
  Position at = newest_[bucket_of(key)];
  while (at >= first && entry(at).tombstone.key != key) {
    at = entry(at).earlier;
  }
  return at >= first ? at : 0;
}

// It passes over the same key, so that one which is overwritten again and again makes no long
// chain.
void TombstoneRing::link(Position at) {
  const Digest& key = entry(at).tombstone.key;
  const Position earlier = std::exchange(newest_[bucket_of(key)], at);
  const bool is_same = earlier >= first_ && entry(earlier).tombstone.key == key;
  entry(at).earlier = is_same ? uint64_t{entry(earlier).earlier} : earlier;
}

void TombstoneRing::grow() {
  const std::vector<Entry> old = std::exchange(entries_, std::vector<Entry>(2 * entries_.size()));
  newest_.assign(std::max(kStripes, entries_.size()), 0);
  for (Position at = first_; at < end_; ++at) {
    entry(at) = old[at & (old.size() - 1)];
    link(at);
  }
}

}  // namespace poolkv::master
