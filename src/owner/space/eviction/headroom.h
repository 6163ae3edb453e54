#pragma once

#include <cstdint>

#include "owner/space/allocator/blocks.h"

namespace poolkv::owner {

// How much room to keep ready, and in what shape, judging by what was asked for lately.
class Headroom {
 public:
  explicit Headroom(const Blocks& blocks) : blocks_(blocks) {}

  void note_allocated(uint64_t size);
  uint64_t bytes() const;

  // Whether more must go, beyond the evictions already asked for.
  bool is_short(uint64_t waiting_bytes) const;

  // A *fragment* is a room that is too small for most blocks.
  uint64_t fragment_size() const;
  uint64_t fragment_bytes() const;
  uint64_t usable_bytes() const {
    return blocks_.layout().free_ranges().bytes_from(fragment_size());
  }

  // How much of the pool has lately held nothing at all.
  double empty_share() const { return empty_share_; }

  // A few rooms are kept large enough for the largest blocks.
  uint64_t large_size() const;
  bool lacks_large_rooms() const;

 private:
  struct Extremes {
    uint64_t smallest = UINT32_MAX;
    uint64_t largest = 0;
  };

  const Blocks& blocks_;
  uint64_t allocations_ = 0;
  double mean_size_ = 0;
  double burst_ = 0;
  double empty_share_ = 0;
  Extremes this_round_;  // Of allocations.
  Extremes last_round_;
};

}  // namespace poolkv::owner
