#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/clock.h"
#include "owner/space/allocator/blocks.h"
#include "owner/space/block_usage.h"
#include "owner/space/compaction/compactor.h"
#include "owner/space/compaction/defragmenter.h"
#include "owner/space/eviction/eviction_policy.h"
#include "owner/space/eviction/headroom.h"
#include "owner/space/placement/fading_rate.h"
#include "protocol/fleet.h"
#include "protocol/value.h"

namespace poolkv::owner {

struct Move {
  SlotId slot{};
  Extent from;
  Extent to;  // Does not overlap `from`.
};

// Decides where in the pool each block lies, and which blocks go. No I/O, and never the bytes.
class Space {
 public:
  Space(uint64_t pool_bytes, BlockUsage& usage);

  // For a kCached or kPending block. May drop cached ones. Empty if there is no room now.
  std::optional<Extent> allocate(SlotId slot, uint32_t size, BlockState state, Time now);
  void release(SlotId slot);

  void set_state(SlotId slot, BlockState state, Time now);
  // What is known of a block's worth. Comes before it first becomes kSaved.
  void describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses);
  // The value was read, on this host or any other.
  void touch(SlotId slot, Time now);
  // What the key's next put should get as `past_uses`: at least 1, and at most 7.
  uint8_t uses(SlotId slot) const;
  Time last_used(SlotId slot) const { return policy_.last_used(slot); }
  // How often a value's holders should hear that it is being read.
  Duration touch_interval() const;
  // The weights that the fleet has agreed on, from those in each owner's `load`.
  void go_by(const protocol::ReuseWeights& weights) { policy_.go_by(weights); }

  // The allocations that are waiting for room: their sum, and the size of the first in line.
  void set_demand(uint64_t total_bytes, uint32_t first_bytes);
  // The next value to evict, which becomes kLeaving. Empty while enough room is on its way.
  // Also finds out which leases have ended, so call it at every poll.
  std::optional<SlotId> next_victim(Time now);
  // Whether room is wanted so soon that an eviction should not wait for other traffic.
  bool is_pressed() const;
  // A move worth making. Until it is finished, its block is not released, dropped or moved again.
  std::optional<Move> plan_move(Time now);
  void finish_move(const Move& move, bool moved);
  // False if pinned and busy blocks leave no way to make room for `size`, however long one waits.
  bool can_make_room(uint32_t size) const;

  size_t count(BlockState state) const { return blocks_.count(state); }
  uint64_t bytes(BlockState state) const;    // The values' own, without padding.
  protocol::OwnerLoad load(Time now) const;  // Without the incarnation.

 private:
  std::optional<uint64_t> make_hole(uint64_t size, BlockState state, Time now);
  void set_standing(SlotId slot, Standing standing, Time now);

  void review(Time now);
  void review_busy(Standing busy, Standing idle, size_t count, Time now);
  bool favours_too_many() const;
  std::optional<Compactor::Goal> compaction_goal() const;
  std::optional<SlotId> victim_by_rank(Time now);
  std::optional<SlotId> victim_in_window(Time now);
  std::optional<Relocation> next_relocation(Time now);

  Blocks blocks_;
  EvictionPolicy policy_;
  Headroom headroom_{blocks_};
  Compactor compactor_{blocks_, policy_};
  Defragmenter defragmenter_{blocks_, headroom_, compactor_};

  uint64_t waiting_bytes_ = 0;
  uint64_t first_waiting_ = 0;  // The footprint of the first in line, or zero.
  Time waiting_since_ = Time::max();
  Time reviewed_at_;

  FadingRate intake_;  // Of bytes that became saved.
};

}  // namespace poolkv::owner
