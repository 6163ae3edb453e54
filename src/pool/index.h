// The index of published copies, and the serving leases that make them valid. The owner writes it,
// and workers read it with no lock.
//
// It is a hash table of chains whose nodes are the slots' own entries, so it never fills, rehashes
// or keeps tombstones. A reader that meets a change misses and asks the owner: it never waits.
#pragma once

#include <atomic>
#include <optional>

#include "pool/memory.h"
#include "pool/shared_index_writer.h"

namespace poolkv::pool {

// An entry as it was read, which may be torn unless `still_shows` holds afterwards.
struct IndexRead {
  IndexEntry entry;
  uint64_t version = 0;
};

class Index {
 public:
  static uint64_t bytes_for(uint32_t slots);

  // All zeros is an empty index.
  Index(Mapping memory, uint32_t slots);

  void publish(const IndexEntry& entry);
  void unpublish(const Digest& key);
  // For a slot that is leased by a reply, and so may not be published.
  void set_ieee_crc(SlotId slot, uint32_t crc);
  uint32_t ieee_crc(SlotId slot) const;
  void set_serving_lease(GroupId shard, Epoch epoch, Time deadline);

  // Spares hits on the first `slots` their page faults.
  void populate(uint16_t shards, uint32_t slots) const;

  std::optional<IndexRead> find(const Digest& key) const;
  // Whether the entry has stayed published, unchanged, ever since it was seen.
  bool still_shows(const IndexRead& read) const;
  // For a slot that is leased. False if its value was written in place, or if the index cannot
  // tell.
  bool shows_as_copied(SlotId slot) const;
  // The epoch of the shard's serving lease, or none if that has run out. Reads the clock.
  Epoch serving_epoch(GroupId shard) const;
  void prefetch(GroupId shard) const;
  void prefetch(const Digest& key) const { __builtin_prefetch(&head_of(key)); }
  // Their first lines are seldom the right ones, but most of the walk of the page tables is shared.
  void prefetch_tables() const;

 private:
  struct ServingLease;
  struct Entry;
  using Link = std::atomic<uint32_t>;  // A slot plus one. Zero ends a chain.

  // Chains are a few entries long, unless a worker chooses digests that collide. An entry beyond
  // this is left out, and its readers ask the owner.
  static constexpr int kLongestChain = 64;

  Link& head_of(const Digest& key) const;
  bool is_full(const Link& head) const;

  Mapping memory_;
  uint32_t slots_;
  uint32_t head_mask_;
  ServingLease* leases_;
  Entry* entries_;
  Link* heads_;
};

// Every access here is sequentially consistent. For loads that is free on x86 and cheap on Arm, and
// it makes spec/read_lease.pml a model of this very code.
struct Index::ServingLease {
  // Where a client of release 0.1 looks. It takes hits before it speaks, and so before it can be
  // refused. This never has an entry's epoch, so it takes none.
  std::atomic<Epoch> epoch_for_older;
  std::atomic<Epoch> epoch;
  std::atomic<Time> deadline;
};

struct alignas(64) Index::Entry {
  std::atomic<uint64_t> version;  // Odd while published. The fields change only while it is even.
  std::atomic<uint64_t> key_high;
  std::atomic<uint64_t> key_low;
  std::atomic<uint64_t> offset;
  std::atomic<uint32_t> size;
  std::atomic<Epoch> epoch;
  std::atomic<uint32_t> castagnoli_crc;
  Link next;
  std::atomic<bool> has_space;  // Always. Clients of release 0.3 read it.
  std::atomic<protocol::NamespaceId> space;
  std::atomic<bool> was_copied;
  std::atomic<uint32_t> ieee_crc;

  bool is_for(const Digest& key) const { return key_low == key.low && key_high == key.high; }
};

inline Index::Link& Index::head_of(const Digest& key) const {
  return heads_[key.low & head_mask_];
}

inline std::optional<IndexRead> Index::find(const Digest& key) const {
  // A reader that is overtaken can be led from one chain into another.
  uint32_t link = head_of(key);
  for (int step = 0; link != 0 && step < kLongestChain; ++step) {
    const Entry& entry = entries_[link - 1];
    const uint64_t version = entry.version;
    if (version % 2 == 1 && entry.is_for(key)) {
      return IndexRead{{key,
                        SlotId{link - 1},
                        {entry.offset, entry.size},
                        entry.epoch,
                        {entry.castagnoli_crc, entry.ieee_crc.load()},
                        entry.space,
                        !entry.was_copied},
                       version};
    }
    link = entry.next;
  }
  return std::nullopt;
}

inline bool Index::still_shows(const IndexRead& read) const {
  return entries_[raw(read.entry.slot)].version == read.version;
}

inline bool Index::shows_as_copied(SlotId slot) const {
  const Entry& entry = entries_[raw(slot)];
  return entry.version % 2 == 1 && entry.was_copied;
}

inline Epoch Index::serving_epoch(GroupId shard) const {
  const ServingLease& lease = leases_[raw(shard)];
  const Epoch epoch = lease.epoch;
  const Time deadline = lease.deadline;
  return lease.epoch == epoch && Clock::now() < deadline ? epoch : Epoch{};
}

inline void Index::prefetch_tables() const {
  __builtin_prefetch(leases_);
  __builtin_prefetch(entries_);
  __builtin_prefetch(heads_);
}

inline void Index::prefetch(GroupId shard) const {
  __builtin_prefetch(&leases_[raw(shard)]);
}

}  // namespace poolkv::pool
