#pragma once

#include <optional>
#include <vector>

#include "base/random.h"
#include "owner/space/allocator/blocks.h"
#include "owner/space/eviction/eviction_policy.h"

namespace poolkv::owner {

// Makes one large room out of small ones. It picks the *window* of the pool that is cheapest to
// empty, and names the blocks in it one by one, for Space to move or to evict.
class Compactor {
 public:
  struct Goal {
    uint64_t size = 0;
    bool urgent = false;  // An allocation is waiting, so values may be evicted out of turn.
    bool counts_on_masters = false;  // Then only pins and workers' leases are in the way.

    friend bool operator==(const Goal&, const Goal&) = default;
  };

  Compactor(const Blocks& blocks, const EvictionPolicy& policy)
      : blocks_(blocks), policy_(policy) {}

  // Keeps the window while it serves the goal and has no obstacle; otherwise looks for another.
  void pursue(std::optional<Goal> goal, Time now);
  void abandon() { window_.reset(); }

  // The lowest block in the window that is not on its way out yet.
  std::optional<SlotId> next_block();
  // The room that a block of `size` should move to, if there is one.
  std::optional<Range> destination(uint64_t size) const;

  bool is_urgent() const { return window_ && goal_.urgent; }
  // Whether an allocation of `size` should stay out of the room.
  bool claims(Range room, uint64_t size) const {
    return window_ && size < goal_.size && room.overlaps(*window_);
  }

  void note_allocated(uint64_t size);
  // Whether there has been no window of `size` anywhere for a while, and there is still none.
  bool is_hopeless(uint64_t size, Time now) const;

 private:
  struct Survey {
    double cost = 0;  // In bytes moved, or as bad as that.
    uint64_t blocks_seen = 0;
    std::optional<Range> obstacle;
  };
  struct Search {
    std::optional<Range> window;  // The cheapest so far.
    double cost = 0;
    uint64_t blocks_seen = 0;
  };
  struct Sweep {
    std::optional<Range> window;
    uint64_t distance = 0;
  };
  struct Stuck {
    uint64_t size = 0;
    Time since;
    uint64_t swept = 0;
  };

  std::optional<Range> cheapest_window();
  void grow(Range seed, Search& search) const;
  std::vector<Range> seeds() const;
  std::optional<Range> sweep_on(Time now);
  Sweep sweep(uint64_t from, Goal goal) const;
  Survey survey(Range window, Goal goal) const;
  double cost_to_clear(SlotId slot, Range window, Goal goal) const;
  bool is_obstacle(SlotId slot, Range window, Goal goal) const;
  std::optional<Range> destination(uint64_t size, Range window, Goal goal) const;

  const Blocks& blocks_;
  const EvictionPolicy& policy_;
  Goal goal_;
  std::optional<Range> window_;
  uint64_t cleared_to_ = 0;  // Blocks in the window below this are on their way out.
  Time looked_at_;
  uint64_t sweep_from_ = 0;
  std::optional<Stuck> stuck_;
  Random random_{1};
};

}  // namespace poolkv::owner
