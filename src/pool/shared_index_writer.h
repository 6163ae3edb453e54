#pragma once

#include <algorithm>
#include <bit>
#include <bitset>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/digest.h"
#include "base/ids.h"
#include "protocol/worker.h"

namespace poolkv::pool {

// The pool comes in segments of this size, the last one shorter. No extent crosses two.
inline constexpr uint64_t kSegmentBytes = kGiB;

// The smallest page of any host. Blocks take whole pages, so that a slot can be mapped by itself.
inline constexpr uint64_t kPageBytes = 4 * kKiB;

// The least that a value takes up, so that a pool runs out of bytes before it runs out of slots.
// It grows with the pool, since each slot costs memory beside it (pool/overhead.h).
constexpr uint64_t smallest_block(uint64_t pool_bytes) {
  return std::clamp(std::bit_ceil(pool_bytes / 262144), kPageBytes, 32 * kKiB);
}

// What a value counts for in a worker's budgets: the room that it takes. By their sizes, small ones
// could hold all of a pool. One that is no larger than the budget always fits an empty one.
constexpr uint64_t budget_charge(uint64_t size, uint64_t pool_bytes) {
  const uint64_t in_pages = (size + kPageBytes - 1) / kPageBytes * kPageBytes;
  const uint64_t room = std::max(in_pages, smallest_block(pool_bytes));
  return std::min(room, std::max(size, protocol::worker_budget(pool_bytes)));
}

// How many copies a pool can hold at once. Every SlotId is below this.
constexpr uint32_t slot_limit(uint64_t pool_bytes) {
  return static_cast<uint32_t>(pool_bytes / smallest_block(pool_bytes)) + 16384;
}

struct IndexEntry {
  Digest key;
  SlotId slot{};
  Extent extent;
  Epoch epoch{};  // Workers use the entry only while this is its shard's epoch.
  Checksum checksum;
  protocol::NamespaceId space{};  // The id that it was saved under.
  bool was_in_place = false;      // So a worker's device may have its address.
};

using ClearedIds = std::bitset<protocol::kMaxNamespaces>;

// What the owner shows its workers, and what they hold of it. Used by one thread at a time.
class SharedIndexWriter {
 public:
  virtual ~SharedIndexWriter() = default;

  // Replaces any entry for the key.
  virtual void publish(const IndexEntry& entry) = 0;
  // Once this returns, `is_leased` sees every lease that will ever be taken through the entry.
  virtual void unpublish(const Digest& key) = 0;

  virtual void set_serving_lease(GroupId shard, Epoch epoch, Time deadline) = 0;
  virtual void show_fences(uint64_t count) = 0;
  virtual void show_save_wait(Duration wait) = 0;
  // Empty if the namespace has no line of its own.
  virtual void show_own_save_wait(protocol::NamespaceId id, std::optional<Duration> wait) = 0;
  // Workers take no hit on an entry with one of these ids, and ask the owner.
  virtual void show_cleared(const ClearedIds& ids) = 0;

  // Takes a read lease in a worker's name. The worker releases it like any other.
  virtual void lend(WorkerId worker, SlotId slot, Checksum checksum) = 0;
  virtual bool is_leased(SlotId slot) const = 0;

  // Appends the slots that had local hits since the last call. A hint: workers write these.
  virtual void collect_hits(std::vector<SlotId>& slots) = 0;
};

}  // namespace poolkv::pool
