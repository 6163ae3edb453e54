#include "owner/space/compaction/slider.h"

#include <utility>

#include "owner/space/tuning.h"

namespace poolkv::owner {

bool Slider::advance(uint64_t size) {
  const Layout& layout = blocks_.layout();
  uint64_t slid = 0;
  for (size_t seen = 0; seen < kMostBlocksPerCall && slid < kMostSlidAtOnce; ++seen) {
    if (layout.free_ranges().largest() >= size) {
      break;
    }
    const Range rest{at_, layout.segment_at(at_).end};
    const std::optional<Layout::Occupant> next = layout.first_in(rest);
    if (!next) {
      pass(rest.end, /*is_room=*/true);
      continue;
    }
    pass(std::max(at_, next->range.begin), /*is_room=*/true);
    const bool is_stuck = is_kept_for_a_reader(next->slot);
    room_ = is_stuck ? 0 : room_;
    pass(next->range.end, !is_stuck && blocks_[next->slot].state != BlockState::kPinned);
    slid += slide_down(next->slot) ? next->range.size() : 0;
  }
  return slid > 0;
}

// A read that waits for room holds its other blocks, though its worker has no lease on them yet.
bool Slider::is_kept_for_a_reader(SlotId slot) const {
  const BlockState state = blocks_[slot].state;
  return blocks_.is_leased(slot) ||
         ((state == BlockState::kCached || state == BlockState::kPinned) && blocks_.is_busy(slot));
}

void Slider::pass(uint64_t end, bool is_room) {
  const Layout& layout = blocks_.layout();
  bytes_passed_ += end - at_;
  room_ += is_room ? end - at_ : 0;
  most_room_ = std::max(most_room_, room_);
  if (end == layout.segment_at(at_).end) {
    room_ = 0;
  }
  at_ = end % layout.bytes();
  if (end == layout.bytes()) {
    most_room_before_ = std::exchange(most_room_, 0);
  }
}

bool Slider::slide_down(SlotId slot) {
  const Layout& layout = blocks_.layout();
  const Block& block = blocks_[slot];
  if (!block.is_here_to_stay() || block.offset == layout.segment_at(block.offset).begin) {
    return false;
  }
  const std::optional<Range> below = layout.free_ranges().containing(block.offset - 1);
  return below && blocks_.try_slide(slot, below->begin);
}

}  // namespace poolkv::owner
