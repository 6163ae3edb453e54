#pragma once

#include <array>

#include "base/bytes.h"
#include "base/clock.h"
#include "owner/space/allocator/layout.h"
#include "owner/space/block_usage.h"
#include "owner/space/slot_queues.h"

namespace poolkv::owner {

// What a block is waiting for. Nobody announces that a lease has ended, so busy blocks are queued
// to be looked at again.
enum class Queue : uint8_t {
  kNone,
  kFetched,  // Cached, and still with the reader that it was fetched for.
  kBusy,     // Found busy when it was to go or to move.
  kSpare,    // Cached and idle. Its place counts as free.
  kHot,      // Cached, and read again since it was fetched.
  kAsked,    // Its eviction should come any moment.
  kOverdue,  // Its eviction is slow in coming, as in a failover.
};

struct Block {
  uint64_t offset = 0;
  Time since;  // When it joined its queue.
  uint32_t size = 0;
  uint32_t footprint = 0;
  BlockState state = BlockState::kPending;
  Queue queue = Queue::kNone;
  bool is_moving = false;
  bool is_own = false;  // Put by this owner's workers.

  Range range() const { return {offset, offset + footprint}; }
  Extent extent() const { return {offset, size}; }
  // Only such a block is worth moving.
  bool is_here_to_stay() const {
    return state == BlockState::kSaved || state == BlockState::kPinned || queue == Queue::kHot;
  }
};

// Every block of the pool: where it lies, its state, and its place in a queue.
class Blocks {
 public:
  struct Total {
    size_t count = 0;
    uint64_t value_bytes = 0;
    uint64_t bytes = 0;  // With padding.
  };

  Blocks(uint64_t pool_bytes, BlockUsage& usage) : layout_(pool_bytes), usage_(usage) {}

  void add(SlotId slot, const Block& block);                     // Within a hole.
  void restore(SlotId slot, const Block& block, uint64_t next);  // See Layout::restore.
  void remove(SlotId slot);
  // Sends the block to the back of the queue.
  void set_state(SlotId slot, BlockState state, Queue queue, Time since);
  void set_own(SlotId slot);

  // Drops the spare blocks in a part of a free range. False if one is busy after all, which then
  // no longer counts as spare.
  [[nodiscard]] bool drop_spares(Range range);

  // In between, the block has both places.
  void begin_move(SlotId slot, uint64_t to);
  void end_move(SlotId slot, uint64_t to, bool moved);
  // Down, into the free range that the block adjoins. False if it is busy, or a spare block is.
  bool try_slide(SlotId slot, uint64_t to);

  const Block& operator[](SlotId slot) const { return blocks_[slot]; }
  bool is_busy(SlotId slot) const { return blocks_[slot].is_moving || usage_.is_busy(slot); }
  bool is_leased(SlotId slot) const { return usage_.is_leased(slot); }
  std::optional<SlotId> front(Queue queue) const { return queues_.front(raw(queue)); }
  std::optional<SlotId> behind(SlotId slot) const { return queues_.behind(slot); }

  const Total& total(BlockState state) const { return by_state_[raw(state)]; }
  const Total& total(Queue queue) const { return by_queue_[raw(queue)]; }
  size_t count() const { return count_; }
  uint64_t own_bytes() const { return own_bytes_; }
  const Layout& layout() const { return layout_; }
  Layout& layout() { return layout_; }

 private:
  static constexpr size_t kStates = raw(BlockState::kLeaving) + 1;
  static constexpr size_t kQueues = raw(Queue::kOverdue) + 1;

  void enter(SlotId slot);
  void leave(SlotId slot);
  void count(const Block& block, int64_t sign);

  Layout layout_;
  BlockUsage& usage_;
  SlotTable<Block> blocks_;
  SlotQueues queues_{kQueues};
  std::array<Total, kStates> by_state_{};
  std::array<Total, kQueues> by_queue_{};
  size_t count_ = 0;
  uint64_t own_bytes_ = 0;
};

}  // namespace poolkv::owner
