// The index of published copies, and the serving leases that make them valid. The owner writes it,
// and workers read it with no lock.
//
// It is a hash table of chains whose nodes are the slots' own entries, so it never fills, rehashes
// or keeps tombstones. A reader that meets a change misses and asks the owner: it never waits.
#pragma once

#include <atomic>
#include <optional>

#include "pool/memory.h"
#include "pool/shelf.h"

namespace poolkv::pool {

// An entry as it was read, which may be torn unless `still_shows` holds afterwards.
struct Sighting {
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
  void set_serving_lease(GroupId shard, Epoch epoch, Time deadline);

  std::optional<Sighting> find(const Digest& key) const;
  // Whether the entry has stayed published, unchanged, ever since it was seen.
  bool still_shows(const Sighting& sighting) const;
  // The epoch of the shard's serving lease, or none if that has run out. Reads the clock.
  Epoch serving_epoch(GroupId shard) const;

 private:
  struct ServingLease;
  struct Entry;
  using Link = std::atomic<uint32_t>;  // A slot plus one. Zero ends a chain.

  Link& head_of(const Digest& key) const;

  Mapping memory_;
  uint32_t slots_;
  uint32_t head_mask_;
  ServingLease* leases_;
  Entry* entries_;
  Link* heads_;
};

}  // namespace poolkv::pool
