#include "owner/space/allocator/blocks.h"

#include "base/check.h"

namespace poolkv::owner {

void Blocks::add(SlotId slot, const Block& block) {
  blocks_[slot] = block;
  layout_.occupy(block.range(), slot);
  enter(slot);
}

void Blocks::restore(SlotId slot, const Block& block, uint64_t next) {
  blocks_[slot] = block;
  layout_.restore(block.range(), slot, next);
  enter(slot);
}

void Blocks::remove(SlotId slot) {
  POOLKV_CHECK(!blocks_[slot].is_moving);
  leave(slot);
  layout_.vacate(blocks_[slot].range());
}

void Blocks::set_state(SlotId slot, BlockState state, Queue queue, Time since) {
  leave(slot);
  blocks_[slot].state = state;
  blocks_[slot].queue = queue;
  blocks_[slot].since = since;
  enter(slot);
}

void Blocks::set_own(SlotId slot) {
  count(blocks_[slot], -1);
  blocks_[slot].is_own = true;
  count(blocks_[slot], +1);
}

bool Blocks::drop_spares(Range range) {
  while (const auto occupant = layout_.first_in(range)) {
    const Block& block = blocks_[occupant->slot];
    POOLKV_CHECK(block.queue == Queue::kSpare);
    if (block.is_moving || !usage_.try_drop(occupant->slot)) {
      set_state(occupant->slot, block.state, Queue::kBusy, block.since);
      return false;
    }
    remove(occupant->slot);
  }
  return true;
}

void Blocks::begin_move(SlotId slot, uint64_t to) {
  Block& block = blocks_[slot];
  POOLKV_CHECK(!block.is_moving);
  block.is_moving = true;
  layout_.occupy({to, to + block.footprint}, slot);
}

void Blocks::end_move(SlotId slot, uint64_t to, bool moved) {
  Block& block = blocks_[slot];
  POOLKV_CHECK(block.is_moving);
  block.is_moving = false;
  if (!moved) {
    layout_.vacate({to, to + block.footprint});
    return;
  }
  leave(slot);
  layout_.vacate(block.range());
  block.offset = to;
  enter(slot);
}

bool Blocks::try_slide(SlotId slot, uint64_t to) {
  Block& block = blocks_[slot];
  const Range gained{to, std::min(to + block.footprint, block.offset)};
  if (is_busy(slot) || !drop_spares(gained) || !usage_.try_slide(slot, {to, block.size})) {
    return false;
  }
  layout_.vacate(block.range());
  block.offset = to;
  layout_.occupy(block.range(), slot);
  return true;
}

void Blocks::enter(SlotId slot) {
  const Block& block = blocks_[slot];
  count(block, +1);
  queues_.push_back(raw(block.queue), slot);
  if (block.queue == Queue::kSpare) {
    layout_.offer(block.range());
  }
}

void Blocks::leave(SlotId slot) {
  const Block& block = blocks_[slot];
  count(block, -1);
  queues_.remove(raw(block.queue), slot);
  if (block.queue == Queue::kSpare) {
    layout_.withhold(block.range());
  }
}

void Blocks::count(const Block& block, int64_t sign) {
  const uint64_t bytes = sign * block.footprint;
  for (Total* total : {&by_state_[raw(block.state)], &by_queue_[raw(block.queue)]}) {
    total->count += sign;
    total->value_bytes += sign * block.size;
    total->bytes += bytes;
  }
  count_ += sign;
  const bool is_kept = block.state == BlockState::kSaved || block.state == BlockState::kPinned;
  own_bytes_ += block.is_own && is_kept ? bytes : 0;
}

}  // namespace poolkv::owner
