#pragma once

#include "owner/space/allocator/blocks.h"

namespace poolkv::owner {

// Sliding compaction, for blocks that fit no free range. It goes round the pool, and shifts each
// block down over the free range below it. That range joins the one above, and so grows until it
// meets a block that cannot move.
//
// A slide overwrites the block's old bytes, so it cannot run beside readers as a move does. The
// owner waits for it, which makes it the last resort.
class Slider {
 public:
  explicit Slider(Blocks& blocks) : blocks_(blocks) {}

  // Goes on towards a free range of `size`, with a bounded effort. False if nothing has slid.
  bool advance(uint64_t size);
  // Whether, over the latest lap, no stretch between two leases had this many bytes besides pins.
  bool is_blocked(uint64_t size) const { return size > std::max(most_room_, most_room_before_); }
  // How far it has gone, in all its laps.
  uint64_t bytes_passed() const { return bytes_passed_; }

 private:
  bool is_kept_for_a_reader(SlotId slot) const;
  void pass(uint64_t end, bool is_room);
  bool slide_down(SlotId slot);

  Blocks& blocks_;
  uint64_t at_ = 0;
  uint64_t bytes_passed_ = 0;
  uint64_t room_ = 0;       // Passed since the last lease or the segment's start, and not pinned.
  uint64_t most_room_ = 0;  // In this lap.
  uint64_t most_room_before_ = UINT64_MAX;
};

}  // namespace poolkv::owner
