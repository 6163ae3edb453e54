#include "owner/space/allocator/blocks.h"

#include "base/check.h"

namespace poolkv::owner {

BlockState state_of(Standing standing) {
  switch (standing) {
    case Standing::kHeld:
    case Standing::kSpare:
    case Standing::kFavoured:
      return BlockState::kCached;
    case Standing::kPending:
      return BlockState::kPending;
    case Standing::kSaved:
    case Standing::kPassedOver:
      return BlockState::kSaved;
    case Standing::kPinned:
      return BlockState::kPinned;
    default:
      return BlockState::kLeaving;
  }
}

Standing first_standing(BlockState state) {
  switch (state) {
    case BlockState::kCached:
      return Standing::kHeld;
    case BlockState::kPending:
      return Standing::kPending;
    case BlockState::kSaved:
      return Standing::kSaved;
    case BlockState::kPinned:
      return Standing::kPinned;
    default:
      return Standing::kEnded;
  }
}

void Blocks::add(SlotId slot, Extent extent, Standing standing, Time now) {
  blocks_[slot] = {
      .offset = extent.offset, .since = now, .size = extent.size, .standing = standing};
  layout_.occupy(blocks_[slot].range(), slot);
  enter_standing(slot);
}

void Blocks::remove(SlotId slot) {
  POOLKV_CHECK(!blocks_[slot].moving);
  leave_standing(slot);
  layout_.vacate(blocks_[slot].range());
}

void Blocks::set_standing(SlotId slot, Standing standing, Time now) {
  leave_standing(slot);
  blocks_[slot].standing = standing;
  blocks_[slot].since = now;
  enter_standing(slot);
}

bool Blocks::empty_out(Range range, Time now) {
  while (const auto occupant = layout_.first_in(range)) {
    const Block& block = blocks_[occupant->slot];
    POOLKV_CHECK(block.standing == Standing::kSpare);
    if (block.moving || !usage_.try_drop(occupant->slot)) {
      set_standing(occupant->slot, Standing::kHeld, now);
      return false;
    }
    remove(occupant->slot);
  }
  return true;
}

void Blocks::begin_move(SlotId slot, uint64_t to) {
  Block& block = blocks_[slot];
  POOLKV_CHECK(!block.moving);
  block.moving = true;
  layout_.occupy({to, to + footprint(block.size)}, slot);
}

void Blocks::end_move(SlotId slot, uint64_t to, bool moved) {
  Block& block = blocks_[slot];
  POOLKV_CHECK(block.moving);
  block.moving = false;
  if (!moved) {
    layout_.vacate({to, to + footprint(block.size)});
    return;
  }
  leave_standing(slot);
  layout_.vacate(block.range());
  block.offset = to;
  enter_standing(slot);
}

Blocks::Totals Blocks::totals_of(BlockState state) const {
  Totals sum;
  for (size_t standing = 0; standing < kStandings; ++standing) {
    if (state_of(static_cast<Standing>(standing)) == state) {
      sum.count += totals_[standing].count;
      sum.value_bytes += totals_[standing].value_bytes;
      sum.taken += totals_[standing].taken;
    }
  }
  return sum;
}

void Blocks::enter_standing(SlotId slot) {
  const Block& block = blocks_[slot];
  Totals& totals = totals_[raw(block.standing)];
  totals.count += 1;
  totals.value_bytes += block.size;
  totals.taken += footprint(block.size);
  queues_.push_back(raw(block.standing), slot);
  if (block.standing == Standing::kSpare) {
    layout_.make_spare(block.range());
  }
}

void Blocks::leave_standing(SlotId slot) {
  const Block& block = blocks_[slot];
  Totals& totals = totals_[raw(block.standing)];
  totals.count -= 1;
  totals.value_bytes -= block.size;
  totals.taken -= footprint(block.size);
  queues_.remove(raw(block.standing), slot);
  if (block.standing == Standing::kSpare) {
    layout_.keep(block.range());
  }
}

}  // namespace poolkv::owner
