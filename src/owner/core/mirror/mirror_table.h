#pragma once

#include "owner/core/mirror/chunked_array.h"
#include "protocol/mirror_feed.h"

namespace poolkv::owner {

// What a mirror keeps of one shard's records: 72 bytes for each. The entries lie densely, one in
// each cache line, and are chained from buckets that grow by linear hashing. So no change touches
// more than a few of them. See journal/mirror-tables.md.
class MirrorTable {
 public:
  class alignas(kCacheLineBytes) Entry {
   public:
    explicit Entry(const protocol::Record& record);
    // It stands for a record that is not settled, and has only a key.
    static Entry withheld(const Digest& key);

    bool is_withheld() const { return is_withheld_; }
    WriteId id() const { return {writer_, sequence_}; }
    protocol::Value value() const;
    const protocol::Holders& holders() const { return holders_; }
    protocol::NamespaceGeneration generation() const { return generation_; }

   private:
    friend class MirrorTable;

    Digest key_;
    protocol::Holders holders_;
    uint64_t sequence_;
    Incarnation writer_;
    uint32_t size_;
    uint32_t castagnoli_;
    uint32_t ieee_;
    uint32_t next_ = kNone;  // In its bucket.
    protocol::NamespaceGeneration generation_;
    bool is_ieee_zero_ : 1;
    bool is_withheld_ : 1 = false;
  };

  size_t size() const { return entries_.size(); }
  size_t bytes() const { return entries_.bytes() + buckets_.bytes(); }

  // The pointer lasts until the next change.
  const Entry* find(const Digest& key) const;
  void apply(const protocol::Changes& changes);

  // A search misses the cache at its bucket, and then at each entry of that. Prefetching each step
  // for several keys before the next lets their misses overlap. Null if the search ends sooner.
  static constexpr int kPrefetchSteps = 3;
  static constexpr size_t kPrefetchKeys = 32;
  const void* to_prefetch(const Digest& key, int step) const;

  // For a table that is given up, and must not be used again. False once nothing is left.
  bool free_a_chunk() { return entries_.pop_chunk() || buckets_.pop_chunk(); }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  static constexpr size_t kBucketsPerEntry = 2;

  // Replaces whatever its key has.
  void put(const Entry& entry);
  void end(const protocol::Ended& ended);
  size_t bucket_of(const Digest& key) const;
  // What points to the key's entry, or else the end of its bucket's chain.
  uint32_t& link_to(const Digest& key);
  void add_bucket();

  ChunkedArray<Entry> entries_;
  ChunkedArray<uint32_t> buckets_;
};

static_assert(sizeof(MirrorTable::Entry) == kCacheLineBytes);

// Calls `handle` with each item in order, once the search that `to_prefetch(item, step)` stands for
// is in the cache.
template <class Item, class ToPrefetch, class Handle>
void for_each_prefetched(const std::vector<Item>& items, ToPrefetch to_prefetch, Handle handle) {
  for (std::span rest(items); !rest.empty();) {
    const std::span few = rest.first(std::min(rest.size(), MirrorTable::kPrefetchKeys));
    for (int step = 0; step < MirrorTable::kPrefetchSteps; ++step) {
      for (const Item& item : few) {
        if (const void* next = to_prefetch(item, step)) {
          prefetch_lines(next, 1);
        }
      }
    }
    std::ranges::for_each(few, handle);
    rest = rest.subspan(few.size());
  }
}

}  // namespace poolkv::owner
