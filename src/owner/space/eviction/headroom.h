#pragma once

#include <cstdint>

#include "base/clock.h"

namespace poolkv::owner {

// How much room to keep ready, and in what shape, judging by the blocks that were allocated lately.
class Headroom {
 public:
  explicit Headroom(uint64_t pool_bytes) : pool_bytes_(pool_bytes) {}

  // `fetched` is the room that reads under way have taken, with this block if it is theirs.
  void note_allocated(uint64_t size, uint64_t fetched, bool counts_for_rate, Time now);

  uint64_t bytes() const;
  // The bytes of fragments that are not worth moves.
  uint64_t tolerable_fragments() const;
  // A free range below this size is a *fragment*: too small for most blocks.
  uint64_t fragment_size() const;
  // The size for which free ranges are kept ready.
  uint64_t large_size() const;

 private:
  struct Extremes {
    uint64_t smallest = UINT32_MAX;
    uint64_t largest = 0;
    uint64_t most_fetched = 0;
  };

  uint64_t pool_bytes_;
  uint64_t allocations_ = 0;
  double mean_size_ = 0;
  double bytes_per_second_ = 0;
  Time last_allocated_;
  Extremes this_round_;
  Extremes last_round_;
};

}  // namespace poolkv::owner
