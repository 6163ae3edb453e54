#include "owner/core/mirror/mirror_table.h"

#include <absl/hash/hash.h>

#include <bit>

namespace poolkv::owner {

MirrorTable::Entry::Entry(const protocol::Record& record)
    : key_(record.value.key),
      holders_(record.holders),
      sequence_(record.value.id.sequence),
      writer_(record.value.id.writer),
      size_(record.value.size),
      castagnoli_(record.value.checksum.castagnoli),
      ieee_(*record.value.checksum.ieee),
      generation_(*record.generation),
      is_ieee_zero_(*record.value.checksum.is_ieee_zero) {}

MirrorTable::Entry MirrorTable::Entry::withheld(const Digest& key) {
  Entry entry(protocol::Record{.value = {.key = key}});
  entry.is_withheld_ = true;
  return entry;
}

protocol::Value MirrorTable::Entry::value() const {
  return {key_, id(), size_, {castagnoli_, ieee_, is_ieee_zero_}};
}

const MirrorTable::Entry* MirrorTable::find(const Digest& key) const {
  for (uint32_t at = size() > 0 ? buckets_[bucket_of(key)] : kNone; at != kNone;) {
    const Entry& entry = entries_[at];
    if (entry.key_ == key) {
      return &entry;
    }
    at = entry.next_;
  }
  return nullptr;
}

void MirrorTable::apply(const protocol::Changes& changes) {
  for_each_prefetched(
      changes.ended, [this](const auto& ended, int step) { return to_prefetch(ended.key, step); },
      [this](const protocol::Ended& ended) { end(ended); });
  for (const Digest& key : changes.withheld) {
    put(Entry::withheld(key));
  }
  for_each_prefetched(
      changes.listed,
      [this](const auto& record, int step) { return to_prefetch(record.value.key, step); },
      [this](const protocol::Record& record) { put(Entry(record)); });
}

void MirrorTable::put(const Entry& entry) {
  while (buckets_.size() <= size() * kBucketsPerEntry) {
    add_bucket();
  }
  if (uint32_t& link = link_to(entry.key_); link != kNone) {
    const uint32_t next = entries_[link].next_;
    entries_[link] = entry;
    entries_[link].next_ = next;
  } else {
    link = static_cast<uint32_t>(size());
    entries_.push_back(entry);
  }
}

// The last entry fills the hole, so a table that shrinks gives its memory back.
void MirrorTable::end(const protocol::Ended& ended) {
  const Entry* entry = find(ended.key);
  if (entry == nullptr ||
      !(ended.value == WriteId{} || ended.value == entry->id() || entry->is_withheld())) {
    return;
  }
  uint32_t& link = link_to(ended.key);
  const uint32_t hole = std::exchange(link, entries_[link].next_);
  if (const size_t last = size() - 1; hole != last) {
    link_to(entries_[last].key_) = hole;
    entries_[hole] = entries_[last];
  }
  entries_.pop_back();
}

const void* MirrorTable::to_prefetch(const Digest& key, int step) const {
  if (size() == 0) {
    return nullptr;
  }
  const uint32_t* link = &buckets_[bucket_of(key)];
  if (step == 0) {
    return link;
  }
  for (; *link != kNone && step > 1; --step) {
    if (entries_[*link].key_ == key) {
      return nullptr;
    }
    link = &entries_[*link].next_;
  }
  return *link != kNone ? &entries_[*link] : nullptr;
}

// The hash has a seed, since a worker can choose its digests.
size_t MirrorTable::bucket_of(const Digest& key) const {
  const size_t half = std::bit_floor(buckets_.size());
  const size_t bucket = absl::HashOf(key) & (2 * half - 1);
  return bucket < buckets_.size() ? bucket : bucket - half;
}

uint32_t& MirrorTable::link_to(const Digest& key) {
  uint32_t* link = &buckets_[bucket_of(key)];
  while (*link != kNone && entries_[*link].key_ != key) {
    link = &entries_[*link].next_;
  }
  return *link;
}

// It takes its entries from one earlier bucket.
void MirrorTable::add_bucket() {
  const size_t split = buckets_.size() - std::bit_floor(buckets_.size());
  buckets_.push_back(kNone);
  for (uint32_t at = std::exchange(buckets_[split], kNone); at != kNone;) {
    Entry& entry = entries_[at];
    const uint32_t former_first = std::exchange(buckets_[bucket_of(entry.key_)], at);
    at = std::exchange(entry.next_, former_first);
  }
}

}  // namespace poolkv::owner
