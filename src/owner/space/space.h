#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/clock.h"
#include "protocol/fleet.h"
#include "protocol/value.h"

namespace poolkv::owner {

// What a block of the pool is for, which says how it can be got rid of.
enum class Tenure : uint8_t {
  kCached,   // Can be dropped at once, without asking anyone.
  kPending,  // Part of a put or a repair that is not decided yet.
  kSaved,    // Goes only by a committed eviction.
  kPinned,
  kLeaving,  // Its eviction has been asked for, or it has ended and waits for its last lease.
};

// The blocks' owner, as Space needs it. Neither call may use Space.
class Tenants {
 public:
  virtual ~Tenants() = default;

  // Whether a worker or a transfer is using the block now, so that it can neither go nor move.
  virtual bool is_busy(SlotId slot) const = 0;
  // Drops a cached block unless it is busy. If true, Space forgets it without a `release`.
  virtual bool try_drop(SlotId slot) = 0;
};

struct Move {
  SlotId slot{};
  Extent from;
  Extent to;  // Does not overlap `from`.
};

// Decides where in the pool each block lies, and which blocks go. No I/O, and never the bytes.
class Space {
 public:
  Space(uint64_t pool_bytes, Tenants& tenants);

  // For a kCached or kPending block. May drop cached ones. Empty if there is no room now.
  std::optional<Extent> allocate(SlotId slot, uint32_t size, Tenure tenure, Time now);
  void release(SlotId slot);

  void set_tenure(SlotId slot, Tenure tenure, Time now);
  // What is known of a block's worth. Comes before it first becomes kSaved.
  void describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses);
  // The value was read, on this host or any other.
  void touch(SlotId slot, Time now);
  // What the key's next put should get as `past_uses`: at least 1, and at most 7.
  uint8_t uses(SlotId slot) const;

  // The allocations that are waiting for room: their sum, and the size of the first in line.
  void set_demand(uint64_t total_bytes, uint32_t first_bytes);
  // The next value to evict, which becomes kLeaving. Empty while enough room is on its way.
  std::optional<SlotId> next_victim(Time now);
  // A move worth making. Until it is finished, its block is not released, dropped or moved again.
  std::optional<Move> plan_move(Time now);
  void finish_move(const Move& move, bool moved);
  // False if pinned and busy blocks leave no way to make room for `size`, however long one waits.
  bool can_make_room(uint32_t size) const;

  uint64_t bytes(Tenure tenure) const;       // The values' own, without padding.
  protocol::OwnerLoad load(Time now) const;  // Without the incarnation.
};

}  // namespace poolkv::owner
