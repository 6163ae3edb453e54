#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/clock.h"
#include "owner/space/allocator/blocks.h"
#include "owner/space/compaction/compactor.h"
#include "owner/space/compaction/slider.h"
#include "owner/space/eviction/eviction_policy.h"
#include "owner/space/eviction/headroom.h"

namespace poolkv::owner {

struct Move {
  SlotId slot{};
  Extent from;
  Extent to;  // Does not overlap `from`.
};

// What is known of a value when it is saved.
struct Origin {
  protocol::ChainPosition position;
  protocol::LastUse last_use{};
  bool is_own = false;  // It was put on this host.
  bool is_pinned = false;
  bool is_new = true;  // Otherwise the fleet had it already, as in a repair.
  protocol::NamespaceId space{};
};

// The allocations that are waiting for room, by their footprints.
struct Demand {
  uint64_t bytes = 0;
  uint32_t first_size = 0;  // Of the one to be served first.
  // Parts of `bytes`, by the tier that their values will be in.
  uint64_t unreserved_bytes = 0;
  uint64_t over_quota_bytes = 0;

  // Of those that would go no sooner than a value of this tier.
  uint64_t bytes_against(QuotaOrder::Tier tier) const {
    return bytes - (tier < QuotaOrder::Tier::kUnreserved ? unreserved_bytes : 0) -
           (tier < QuotaOrder::Tier::kOverQuota ? over_quota_bytes : 0);
  }
  void add(uint32_t footprint, QuotaOrder::Tier tier = QuotaOrder::Tier::kLast) {
    unreserved_bytes += tier == QuotaOrder::Tier::kUnreserved ? footprint : 0;
    over_quota_bytes += tier == QuotaOrder::Tier::kOverQuota ? footprint : 0;
    first_size = bytes == 0 ? footprint : first_size;
    bytes += footprint;
  }
};

// Decides where in the pool each block lies, and which blocks go. No I/O, and never the bytes.
// docs/internals/space.md explains it.
class Space {
 public:
  Space(uint64_t pool_bytes, BlockUsage& usage);
  // Beyond these it evicts for want of slots. Only a pool that has grown comes to that, since its
  // kept blocks may be smaller than its smallest.
  static size_t most_blocks(uint64_t pool_bytes);

  uint32_t footprint(uint32_t size) const { return blocks_.layout().footprint(size); }
  // For a kCached or kPending block. May drop cached ones. Empty if there is no room now.
  std::optional<Extent> allocate(SlotId slot, uint32_t size, BlockState state, Time now,
                                 std::optional<protocol::NamespaceId> put_in = {},
                                 bool is_repair = false);
  // Puts a predecessor's block where it lay. `next` is where the following one begins, which is
  // sooner than its footprint says if the pool has grown.
  void restore(SlotId slot, Extent extent, uint64_t next, BlockState state);
  // For how long, in all, an allocation that has failed is worth trying again.
  Duration longest_wait(uint32_t size) const;
  void set_demand(Demand demand);
  void release(SlotId slot);

  // The block has become one of its value's saved copies. A kept one has an age already.
  void save(SlotId slot, const Origin& origin, Time now, const Age& age = {});
  void set_state(SlotId slot, BlockState state, Time now);
  // The value was read, on this host or any other.
  void touch(SlotId slot, Time now);
  // How often a value's holders should hear that it is being read.
  Duration touch_interval() const;

  void follow(const protocol::QuotaPlan& plan, size_t replicas, Time now) {
    policy_.quotas().follow(plan, pool_bytes(), replicas, now);
  }
  // The next value to evict, which becomes kLeaving. Empty while enough room is on its way.
  // Also finds out which leases have ended, so call it at every poll.
  std::optional<SlotId> next_victim(Time now);
  // The value that would be next, whether or not room is wanted. It stays as it is.
  std::optional<SlotId> peek_victim(Time now);
  // Whether room is wanted so soon that an eviction should not wait for other traffic.
  bool is_pressed() const;
  // Until its move is finished, a block is not released, dropped or moved again. If no move will
  // make room for the first waiter, this slides blocks instead.
  std::vector<Move> plan_moves(Time now);
  void finish_move(const Move& move, bool moved);

  protocol::Room room(Time now) const;
  protocol::Fill fill() const;
  uint64_t spare_bytes() const;  // Nothing need be evicted for a block of up to this size.
  // Whether a fetch would get its room at once and cause no eviction, after others of `ahead`
  // bytes.
  bool has_ready_room(uint32_t footprint, uint64_t ahead) const;
  // What the saved copies of this host's own puts take up.
  uint64_t own_bytes() const { return blocks_.own_bytes(); }

  size_t count(BlockState state) const { return blocks_.total(state).count; }
  uint64_t bytes(BlockState state) const { return blocks_.total(state).value_bytes; }
  // With their padding, which is most of what tiny values take up.
  uint64_t pinned_footprint() const { return blocks_.total(BlockState::kPinned).bytes; }
  EvictionPolicy& policy() { return policy_; }

 private:
  bool find_slot();
  std::optional<uint64_t> choose_place(uint64_t size, BlockState state) const;
  bool would_starve_fetches(uint64_t size) const;

  void set_queue(SlotId slot, Queue queue, Time now);
  void set_state(SlotId slot, BlockState state, Queue queue, Time since);
  void count_for_quota(SlotId slot, int64_t sign);
  bool has_many_pending() const;
  bool is_behind_pending(protocol::NamespaceId space) const;
  bool may_evict_from(protocol::NamespaceId space, Time now);
  void review(Time now);
  void review_busy(Queue queue, size_t count, Time now);

  uint64_t lent_headroom() const;
  // The room that is there or on its way, beyond the headroom and the demand. May be negative.
  int64_t surplus() const;
  bool is_short() const;
  bool has_evicted_far_ahead() const;
  bool must_slide() const;
  bool is_short_slide_worth_trying() const;
  bool has_slid_in_vain() const;
  bool is_blocked_by_pins(uint64_t size) const;
  uint64_t fragment_bytes() const;
  std::optional<Compactor::Goal> lacking_ranges() const;
  bool is_worth_tidying() const;
  Compactor::Search search(Time now);

  uint64_t pool_bytes() const { return blocks_.layout().bytes(); }
  const RangeSet& free_ranges() const { return blocks_.layout().free_ranges(); }

  Blocks blocks_;
  EvictionPolicy policy_;
  Headroom headroom_;
  size_t most_blocks_;
  Compactor compactor_{blocks_};
  Slider slider_{blocks_};
  Demand demand_;
  uint64_t slid_before_demand_ = 0;  // How far the slider had gone when the first waiter came.
  Time reviewed_at_;
  SlotTable<std::optional<protocol::NamespaceId>> put_in_;
  uint64_t named_pending_bytes_ = 0;  // The footprints of the pending blocks that have one.
  Time victims_were_in_turn_;         // When undecided puts last held up no eviction.
  Time none_was_entitled_;            // When they last held up no waiter but their like.
  Time nothing_could_go_;             // When a victim was last wanted, and all were busy.

  Range window_;  // Being emptied, so that nothing is allocated in it.
  size_t moves_under_way_ = 0;
  Time next_search_;
  bool has_changed_ = false;        // Since the last search.
  Compactor::Obstacle obstacle_{};  // To the free ranges that are lacking.
};

}  // namespace poolkv::owner
