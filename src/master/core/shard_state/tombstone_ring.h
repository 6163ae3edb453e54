#pragma once

#include <ranges>
#include <vector>

#include "master/core/shard_state/stripes.h"

namespace poolkv::master {

struct Tombstone {
  LogIndex index{};
  Digest key;
};

// A shard's unsettled tombstones, in order and by key. They lie in a ring, and each links to the
// one before it in its bucket. A search ends at the first that is settled, so settling changes no
// bucket and no stripe.
//
// One thread changes it. Others may meanwhile ask about keys outside the stripes of that change.
class TombstoneRing {
 public:
  // Oldest first. The view lasts until the next change.
  auto all() const {
    return std::views::iota(first_, end_) |
           std::views::transform(
               [this](Position at) -> const Tombstone& { return entry(at).tombstone; });
  }
  bool has(const Digest& key) const;
  // Its bucket in step 0, and that bucket's newest in step 1.
  const void* to_prefetch(const Digest& key, int step) const;

  // If so, adding them concerns every stripe. If not, they overwrite only what is settled by now,
  // which no reader that begins later will reach.
  bool may_grow(size_t more) const { return end_ - first_ + more > entries_.size(); }
  void add(const Tombstone& tombstone);
  // The key has none until its next is added, but `all` still lists them.
  void settle_key(const Digest& key);
  // Gives the index of the last that it has settled, or zero.
  LogIndex settle_through(LogIndex index);

 private:
  using Position = uint64_t;  // Counts all that were ever added, from one.

  struct Entry {
    Tombstone tombstone;
    Position earlier : 63 = 0;
    bool is_settled_early : 1 = false;
  };

  Entry& entry(Position at) { return entries_[at & (entries_.size() - 1)]; }
  const Entry& entry(Position at) const { return entries_[at & (entries_.size() - 1)]; }
  size_t bucket_of(const Digest& key) const;
  Position find(const Digest& key) const;  // Its newest, or zero.
  void link(Position at);
  void grow();

  // Both sizes are powers of two.
  std::vector<Entry> entries_ = std::vector<Entry>(64);
  std::vector<Position> newest_ = std::vector<Position>(kStripes);  // By bucket.
  mutable Position first_ = 1;                 // Readers load it while it rises.
  alignas(kCacheLineBytes) Position end_ = 1;  // Apart from what readers need.
};

}  // namespace poolkv::master
