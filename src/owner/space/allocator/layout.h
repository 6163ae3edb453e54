#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "owner/space/allocator/range_set.h"

namespace poolkv::owner {

// The map of the pool. A *hole* is a stretch with nothing in it. A *free range* is one that can be
// had at once: holes, and the spare cached blocks between them.
class Layout {
 public:
  struct Occupant {
    Range range;
    SlotId slot{};
  };

  explicit Layout(uint64_t pool_bytes);

  // The bytes that a value of `size` takes up.
  uint32_t footprint(uint32_t size) const;
  uint64_t largest_size_in(uint64_t bytes) const;  // Whose footprint is no more than these.

  void occupy(Range range, SlotId slot);  // Within a hole.
  void vacate(Range range);               // Of a block that is not spare.
  // Occupies an empty pool from its start. `next` is where the next block begins. Blocks that
  // adjoin leave the holes together, with the last of them.
  void restore(Range range, SlotId slot, uint64_t next);
  // Counts a stretch as free, or no longer, whatever lies in it.
  void offer(Range range) { free_ranges_.add(range); }
  void withhold(Range range) { free_ranges_.remove(range); }

  // The lowest block that overlaps `range`.
  std::optional<Occupant> first_in(Range range) const;

  const RangeSet& holes() const { return holes_; }
  const RangeSet& free_ranges() const { return free_ranges_; }
  uint64_t bytes() const { return bytes_; }
  Range segment_at(uint64_t offset) const;

 private:
  struct Entry {
    uint32_t size;
    SlotId slot;
  };

  uint64_t page_bytes_;  // No two blocks share a page, or a slot's mapping would reach both.
  uint64_t bytes_;
  uint64_t smallest_block_;
  absl::btree_map<uint64_t, Entry> by_end_;
  uint64_t adjoining_bytes_ = 0;  // Restored, and still among the holes.
  RangeSet holes_;
  RangeSet free_ranges_;
};

}  // namespace poolkv::owner
