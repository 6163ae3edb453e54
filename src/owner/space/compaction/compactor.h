#pragma once

#include <optional>
#include <vector>

#include "owner/space/allocator/blocks.h"

namespace poolkv::owner {

// Joins fragments into one free range. It finds a *window* of the pool whose blocks can all be
// moved elsewhere, and that wins the most usable room for each byte moved. It never evicts.
class Compactor {
 public:
  struct Relocation {
    SlotId slot{};
    uint64_t to = 0;
  };
  struct Goal {
    uint64_t size = 0;
    uint64_t count = 0;  // Of free ranges of that size.
    double least_yield = 0;
  };
  // Why windows were found, but none could be emptied: their blocks had nowhere to go.
  enum class Obstacle : uint8_t {
    kNone,
    kSaved,   // None had pins, so evictions will help sooner or later.
    kPinned,  // Some had pins, for which no amount of eviction may make a place.
  };
  struct Search {
    std::vector<Relocation> relocations;
    Range first_window;  // Free once its blocks have moved, and the evictions in it have come.
    std::vector<SlotId> found_busy;
    Obstacle obstacle = Obstacle::kNone;
  };

  explicit Compactor(Blocks& blocks) : blocks_(blocks) {}

  // With a bounded effort, so it may find fewer windows than there are.
  Search search(Goal goal);
  // Whether searches have gone all round the pool, and found a lease in every window of this size.
  bool is_blocked(uint64_t size) const;

 private:
  struct Window {
    Range range;
    std::vector<SlotId> to_move;
    uint64_t bytes_to_move = 0;
    std::optional<Range> immovable;  // A block that cannot move now: a leased one if there is any.
    bool has_lease = false;
    double gain = 0;  // Before what its blocks take from their destinations.

    double best_yield() const { return gain / static_cast<double>(bytes_to_move); }
  };

  struct Plan {
    Range window;
    std::vector<Relocation> relocations;
    double yield = 0;
  };

  std::optional<Plan> best_plan(std::vector<Window>& windows, double least_yield, Search& search);
  std::vector<Range> withhold(const Plan& plan);
  std::vector<Window> find_windows();
  void sweep(std::vector<Window>& windows);
  Window survey(Range core);
  std::optional<Plan> find_destinations(Window& window);
  double usable(uint64_t free_bytes) const;

  Blocks& blocks_;
  uint64_t size_ = 0;  // Of the search under way.
  size_t blocks_seen_ = 0;

  uint64_t sweep_at_ = 0;
  uint64_t blocked_size_ = 0;
  uint64_t blocked_for_ = 0;  // How far the sweep has come since it saw a window without a lease.
};

}  // namespace poolkv::owner
