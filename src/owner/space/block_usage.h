#pragma once

#include "base/bytes.h"
#include "base/ids.h"

namespace poolkv::owner {

// What a block of the pool is for, which says how it can be got rid of.
enum class BlockState : uint8_t {
  kCached,   // Can be dropped at once, without asking anyone.
  kPending,  // Part of a put or a repair that is not decided yet.
  kSaved,    // Goes only by a committed eviction.
  kPinned,
  kLeaving,  // Its eviction has been asked for, or it has ended and waits for its last lease.
};

// The blocks' owner, as Space needs it. No call may use Space.
class BlockUsage {
 public:
  virtual ~BlockUsage() = default;

  // Whether a worker or a transfer is using the block now, so that it can neither go nor move.
  virtual bool is_busy(SlotId slot) const = 0;
  // Whether a worker is. Nothing that the fleet does will end that.
  virtual bool is_leased(SlotId slot) const = 0;
  // Drops a cached block unless it is busy. If true, Space forgets it without a `release`.
  virtual bool try_drop(SlotId slot) = 0;
  // Shifts a block's bytes at once unless it is busy. `to` may overlap its place.
  virtual bool try_slide(SlotId slot, Extent to) = 0;
};

}  // namespace poolkv::owner
