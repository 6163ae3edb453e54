#pragma once

#include <array>

#include "base/bytes.h"
#include "base/clock.h"
#include "owner/space/allocator/layout.h"
#include "owner/space/block_usage.h"
#include "owner/space/slot_queues.h"

namespace poolkv::owner {

// A block's state, with the finer distinctions that Space draws.
enum class Standing : uint8_t {
  kHeld,      // Cached, and busy when last seen.
  kSpare,     // Cached, and idle when last seen. Its place counts as room.
  kFavoured,  // Cached, and read again since it was fetched.
  kPending,
  kSaved,
  kPassedOver,  // Saved, and busy when its turn to go came.
  kPinned,
  kAsked,    // Its eviction should come any moment.
  kOverdue,  // Its eviction is slow in coming, as in a failover.
  kEnded,    // Waits for its last lease, which may take for ever.
};

inline constexpr size_t kStandings = raw(Standing::kEnded) + 1;

BlockState state_of(Standing standing);
Standing first_standing(BlockState state);

struct Block {
  uint64_t offset = 0;
  Time since;  // When it last joined its standing's queue.
  uint32_t size = 0;
  Standing standing = Standing::kPending;
  bool moving = false;

  Range range() const { return {offset, offset + footprint(size)}; }
  Extent extent() const { return {offset, size}; }
};

// Every block of the pool: where it lies, and a queue for each standing, oldest first.
class Blocks {
 public:
  Blocks(uint64_t pool_bytes, BlockUsage& usage) : layout_(pool_bytes), usage_(usage) {}

  void add(SlotId slot, Extent extent, Standing standing, Time now);  // Within a hole.
  void remove(SlotId slot);
  // Sends the block to the back of that standing's queue.
  void set_standing(SlotId slot, Standing standing, Time now);

  // Makes a hole of a part of a room. False if a block there is busy after all, and now kHeld.
  bool empty_out(Range range, Time now);

  // In between, the block has both places.
  void begin_move(SlotId slot, uint64_t to);
  void end_move(SlotId slot, uint64_t to, bool moved);

  const Block& operator[](SlotId slot) const { return blocks_[slot]; }
  bool is_busy(SlotId slot) const { return blocks_[slot].moving || usage_.is_busy(slot); }
  bool is_leased(SlotId slot) const { return usage_.is_leased(slot); }
  std::optional<SlotId> oldest(Standing standing) const { return queues_.front(raw(standing)); }
  std::optional<SlotId> next_oldest(SlotId slot) const { return queues_.behind(slot); }

  size_t count(Standing standing) const { return totals_[raw(standing)].count; }
  uint64_t taken(Standing standing) const { return totals_[raw(standing)].taken; }  // Padded.
  size_t count(BlockState state) const { return totals_of(state).count; }
  uint64_t value_bytes(BlockState state) const { return totals_of(state).value_bytes; }
  const Layout& layout() const { return layout_; }

 private:
  struct Totals {
    size_t count = 0;
    uint64_t value_bytes = 0;
    uint64_t taken = 0;
  };

  Totals totals_of(BlockState state) const;
  void enter_standing(SlotId slot);
  void leave_standing(SlotId slot);

  Layout layout_;
  BlockUsage& usage_;
  SlotTable<Block> blocks_;
  SlotQueues queues_{kStandings};
  std::array<Totals, kStandings> totals_{};
};

}  // namespace poolkv::owner
