#include "owner/space/space.h"

#include <algorithm>

#include "base/check.h"
#include "owner/space/allocator/fitting.h"

namespace poolkv::owner {
namespace {

// Bounds on the work of one call.
constexpr int kPlacesToTry = 64;
constexpr int kVictimsToTry = 16;
constexpr size_t kMostAsked = 2048;
constexpr size_t kBusyPerPoll = 2;
constexpr size_t kBusyWhenShort = 64;

// An eviction waits less than this for traffic to ride with, unless its shard is failing over.
constexpr Duration kOverdueAfter = 80ms;
// When allocations have queued for this long, moves are not keeping up.
constexpr Duration kPatienceWithMoves = 5ms;
constexpr Duration kPatienceForTheYoungest = 15ms;

// A read that a holder does not hear of takes up to one interval off the value's life.
constexpr Duration kLongestTouchInterval = 200ms;
constexpr int kTouchesPerLifetime = 32;

// Shares of the pool, as divisors.
constexpr uint64_t kFavouredShare = 64;
constexpr uint64_t kOverdueShare = 16;

}  // namespace

Space::Space(uint64_t pool_bytes, BlockUsage& usage) : blocks_(pool_bytes, usage) {}

std::optional<Extent> Space::allocate(SlotId slot, uint32_t size, BlockState state, Time now) {
  POOLKV_CHECK(state == BlockState::kCached || state == BlockState::kPending);
  const auto offset = make_hole(footprint(size), state, now);
  if (!offset) {
    return std::nullopt;
  }
  const Extent extent{*offset, size};
  blocks_.add(slot, extent, first_standing(state), now);
  policy_.reset(slot);
  headroom_.note_allocated(footprint(size));
  compactor_.note_allocated(footprint(size));
  return extent;
}

std::optional<uint64_t> Space::make_hole(uint64_t size, BlockState state, Time now) {
  bool reviewed = false;
  for (int tries = 0; tries < kPlacesToTry; ++tries) {
    if (const auto offset = choose_place(size, state, blocks_, headroom_, compactor_)) {
      if (blocks_.empty_out({*offset, *offset + size}, now)) {
        return offset;
      }
    } else if (!reviewed) {
      review_busy(Standing::kHeld, Standing::kSpare, kBusyWhenShort, now);
      reviewed = true;
    } else if (!compactor_.is_urgent() && blocks_.layout().free_ranges().largest() >= size) {
      compactor_.abandon();
    } else {
      break;
    }
  }
  return std::nullopt;
}

void Space::release(SlotId slot) {
  if (blocks_[slot].standing == Standing::kSaved) {
    policy_.leave(slot);
  }
  blocks_.remove(slot);
}

void Space::set_state(SlotId slot, BlockState state, Time now) {
  const Block& block = blocks_[slot];
  const BlockState before = state_of(block.standing);
  if (state == before && state != BlockState::kLeaving) {
    return;
  }
  if (before == BlockState::kPending &&
      (state == BlockState::kSaved || state == BlockState::kPinned)) {
    intake_.add(footprint(block.size), now);
  }
  set_standing(slot, first_standing(state), now);
}

void Space::set_standing(SlotId slot, Standing standing, Time now) {
  if (blocks_[slot].standing == Standing::kSaved) {
    policy_.leave(slot);
  }
  blocks_.set_standing(slot, standing, now);
  if (standing == Standing::kSaved) {
    policy_.enter(slot, now);
  }
}

void Space::describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses) {
  policy_.describe(slot, position, past_uses);
}

void Space::touch(SlotId slot, Time now) {
  policy_.touch(slot, now);
  const Standing standing = blocks_[slot].standing;
  if (standing == Standing::kSpare || standing == Standing::kFavoured) {
    blocks_.set_standing(slot, Standing::kFavoured, now);
  }
}

uint8_t Space::uses(SlotId slot) const {
  return policy_.uses(slot);
}

Duration Space::touch_interval() const {
  return std::min(kLongestTouchInterval, policy_.lifetime() / kTouchesPerLifetime);
}

void Space::set_demand(uint64_t total_bytes, uint32_t first_bytes) {
  first_waiting_ = total_bytes == 0 ? 0 : footprint(first_bytes);
  waiting_bytes_ = std::max(total_bytes, first_waiting_);
}

std::optional<SlotId> Space::next_victim(Time now) {
  review(now);
  const uint64_t pool_bytes = blocks_.layout().bytes();
  if (blocks_.taken(Standing::kOverdue) > pool_bytes / kOverdueShare + first_waiting_) {
    return std::nullopt;  // The masters are not answering; asking for more would empty the pool.
  }
  if (blocks_.count(Standing::kAsked) >= kMostAsked) {
    return std::nullopt;
  }
  // Values whose turn it is go first. Theirs may be all the room that is needed.
  auto victim = headroom_.is_short(waiting_bytes_) ? victim_by_rank(now) : std::nullopt;
  if (!victim) {
    compactor_.pursue(compaction_goal(), now);
    victim = victim_in_window(now);
  }
  if (victim) {
    set_standing(*victim, Standing::kAsked, now);
  }
  return victim;
}

bool Space::is_pressed() const {
  return first_waiting_ > 0 || blocks_.taken(Standing::kAsked) > headroom_.bytes() / 4;
}

// Catches up with what happens unannounced: leases end, and evictions fail to come.
void Space::review(Time now) {
  reviewed_at_ = now;
  waiting_since_ = first_waiting_ == 0 ? Time::max() : std::min(waiting_since_, now);
  review_busy(Standing::kHeld, Standing::kSpare, kBusyPerPoll, now);
  review_busy(Standing::kPassedOver, Standing::kSaved, kBusyPerPoll, now);
  while (const auto slot = blocks_.oldest(Standing::kAsked)) {
    if (now - blocks_[*slot].since < kOverdueAfter) {
      break;
    }
    set_standing(*slot, blocks_.is_busy(*slot) ? Standing::kEnded : Standing::kOverdue, now);
  }
  for (int tries = 0; tries < kPlacesToTry && headroom_.is_short(waiting_bytes_); ++tries) {
    const auto coldest = blocks_.oldest(Standing::kFavoured);
    if (!coldest || (!favours_too_many() && blocks_.oldest(Standing::kSaved))) {
      break;
    }
    set_standing(*coldest, Standing::kSpare, now);
  }
}

// Looks at some of the blocks that were busy, in turn.
void Space::review_busy(Standing busy, Standing idle, size_t count, Time now) {
  for (count = std::min(count, blocks_.count(busy)); count > 0; --count) {
    const SlotId slot = *blocks_.oldest(busy);
    set_standing(slot, blocks_.is_busy(slot) ? busy : idle, now);
  }
}

bool Space::favours_too_many() const {
  return blocks_.taken(Standing::kFavoured) > blocks_.layout().bytes() / kFavouredShare;
}

std::optional<Compactor::Goal> Space::compaction_goal() const {
  if (first_waiting_ > blocks_.layout().free_ranges().largest()) {
    return Compactor::Goal{.size = first_waiting_, .urgent = true};
  }
  if (headroom_.lacks_large_rooms()) {
    return Compactor::Goal{.size = headroom_.large_size(), .urgent = false};
  }
  return std::nullopt;
}

std::optional<SlotId> Space::victim_by_rank(Time now) {
  if (favours_too_many()) {
    return std::nullopt;  // Cached copies go first.
  }
  for (int tries = 0; tries < kVictimsToTry; ++tries) {
    const auto slot = policy_.least_worth(now);
    if (!slot || !blocks_.is_busy(*slot)) {
      return slot;
    }
    set_standing(*slot, Standing::kPassedOver, now);
  }
  return std::nullopt;
}

std::optional<SlotId> Space::victim_in_window(Time now) {
  while (compactor_.is_urgent()) {
    const auto slot = compactor_.next_block();
    if (!slot || blocks_[*slot].standing == Standing::kPinned) {
      break;
    }
    const Block& block = blocks_[*slot];
    if (state_of(block.standing) == BlockState::kCached) {
      set_standing(*slot, Standing::kSpare, now);
      continue;
    }
    // A few milliseconds cost less than a value that is still wanted, and the rest of its chain.
    const bool can_move = compactor_.destination(footprint(block.size)).has_value();
    const auto patience = std::max<Duration>(
        can_move ? kPatienceWithMoves : 0ms,
        duration_cast<Duration>(kPatienceForTheYoungest * policy_.life_left(*slot, now)));
    if (now - patience >= waiting_since_) {
      return slot;
    }
    const bool is_room_coming = can_move || blocks_.count(Standing::kAsked) > 0;
    return is_room_coming ? std::nullopt : victim_by_rank(now);
  }
  return std::nullopt;
}

std::optional<Move> Space::plan_move(Time now) {
  compactor_.pursue(compaction_goal(), now);
  for (int tries = 0; tries < kPlacesToTry; ++tries) {
    const auto relocation = next_relocation(now);
    if (!relocation) {
      break;
    }
    const Block& block = blocks_[relocation->slot];
    const uint64_t to = relocation->room.begin;
    if (blocks_.empty_out({to, to + footprint(block.size)}, now)) {
      blocks_.begin_move(relocation->slot, to);
      return Move{.slot = relocation->slot, .from = block.extent(), .to = {to, block.size}};
    }
  }
  return std::nullopt;
}

std::optional<Relocation> Space::next_relocation(Time now) {
  if (const auto slot = compactor_.next_block()) {
    const auto room = compactor_.destination(footprint(blocks_[*slot].size));
    return room ? std::optional(Relocation{*slot, *room}) : std::nullopt;
  }
  return first_waiting_ == 0 ? defragmenter_.next(now) : std::nullopt;
}

void Space::finish_move(const Move& move, bool moved) {
  blocks_.end_move(move.slot, move.to.offset, moved);
  if (!moved) {
    compactor_.abandon();
  }
}

bool Space::can_make_room(uint32_t size) const {
  const Layout& layout = blocks_.layout();
  const uint64_t needed = footprint(size);
  return needed <= layout.segment_at(0).size() &&
         blocks_.taken(Standing::kPinned) + needed <= layout.bytes() &&
         !compactor_.is_hopeless(needed, reviewed_at_);
}

uint64_t Space::bytes(BlockState state) const {
  return blocks_.value_bytes(state);
}

protocol::OwnerLoad Space::load(Time now) const {
  const auto pool = static_cast<double>(blocks_.layout().bytes());
  const uint64_t usable = headroom_.usable_bytes();
  const auto spare = static_cast<double>(usable - std::min(usable, headroom_.bytes()));
  return {.spare = static_cast<float>(spare / pool),
          .turnover = static_cast<float>(intake_.at(now) / pool),
          .weights = policy_.learned()};
}

}  // namespace poolkv::owner
