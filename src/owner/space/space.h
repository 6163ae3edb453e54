#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/clock.h"
#include "owner/space/blocks.h"
#include "owner/space/clearing.h"
#include "owner/space/fading_rate.h"
#include "owner/space/ranking.h"
#include "owner/space/reserve.h"
#include "owner/space/tenants.h"
#include "owner/space/tidying.h"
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
  Time last_used(SlotId slot) const { return ranking_.last_used(slot); }
  // How often a value's holders should hear that it is being read.
  Duration touch_interval() const;
  // The worths that the fleet has agreed on, from those in each owner's `load`.
  void go_by(const protocol::Worths& worths) { ranking_.go_by(worths); }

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

  size_t count(Tenure tenure) const { return blocks_.count(tenure); }
  uint64_t bytes(Tenure tenure) const;       // The values' own, without padding.
  protocol::OwnerLoad load(Time now) const;  // Without the incarnation.

 private:
  std::optional<uint64_t> make_hole(uint64_t size, Tenure tenure, Time now);
  void set_standing(SlotId slot, Standing standing, Time now);

  void review(Time now);
  void review_busy(Standing busy, Standing idle, size_t count, Time now);
  bool favours_too_many() const;
  std::optional<Clearing::Goal> clearing_goal() const;
  std::optional<SlotId> victim_by_rank(Time now);
  std::optional<SlotId> victim_in_window(Time now);
  std::optional<Relocation> next_relocation(Time now);

  Blocks blocks_;
  Ranking ranking_;
  Reserve reserve_{blocks_};
  Clearing clearing_{blocks_, ranking_};
  Tidying tidying_{blocks_, reserve_, clearing_};

  uint64_t waiting_bytes_ = 0;
  uint64_t first_waiting_ = 0;  // The footprint of the first in line, or zero.
  Time waiting_since_ = Time::max();
  Time reviewed_at_;

  FadingRate intake_;  // Of bytes that became saved.
};

}  // namespace poolkv::owner
