#include "owner/space/space.h"

#include <algorithm>

#include "base/check.h"
#include "owner/space/tuning.h"

namespace poolkv::owner {
namespace {

using Obstacle = Compactor::Obstacle;

bool can_be_victim(const Block& block) {
  return block.state == BlockState::kSaved && block.queue == Queue::kNone;
}

}  // namespace

Space::Space(uint64_t pool_bytes, BlockUsage& usage)
    : blocks_(pool_bytes, usage), headroom_(pool_bytes) {}

// ---- Allocation.

std::optional<Extent> Space::allocate(SlotId slot, uint32_t size, BlockState state, Time now) {
  POOLKV_CHECK(state == BlockState::kCached || state == BlockState::kPending);
  const std::optional<Extent> extent =
      place(slot, size, state == BlockState::kCached ? Need::kFetch : Need::kPut, now);
  if (extent) {
    headroom_.note_allocated(footprint(size), now);
  }
  return extent;
}

std::optional<Extent> Space::borrow(SlotId slot, uint32_t size, Borrower borrower, Time now) {
  const bool is_next = borrower == Borrower::kNextBlock;
  return place(slot, size, is_next ? Need::kNextBlock : Need::kReadAhead, now);
}

void Space::give_back(SlotId slot, Time now) {
  if (blocks_[slot].queue == Queue::kFetched || blocks_[slot].queue == Queue::kBusy) {
    review_busy(slot, now);
  }
}

uint64_t Space::window_bytes() const {
  const uint64_t room =
      free_ranges().bytes() + blocks_.total(Queue::kHot).bytes + blocks_.borrowed_bytes();
  return std::min(room - std::min(room, reserve() / 2), kLargestReadWindow);
}

std::optional<Extent> Space::place(SlotId slot, uint32_t size, Need need, Time now) {
  const uint32_t needed = footprint(size);
  for (size_t tries = 0; tries < kMostTries; ++tries) {
    const std::optional<uint64_t> offset = choose_place(needed, need);
    if (offset && blocks_.drop_spares({*offset, *offset + needed})) {
      const bool is_put = need == Need::kPut;
      blocks_.add(slot,
                  {*offset, now, size, needed, is_put ? BlockState::kPending : BlockState::kCached,
                   is_put ? Queue::kNone : Queue::kFetched, need >= Need::kNextBlock});
      headroom_.note_size(needed);
      has_changed_ = true;
      return Extent{*offset, size};
    }
    if (!offset && !find_more_room(need, now)) {
      break;
    }
  }
  return std::nullopt;
}

// Without an eviction. False if there is nothing more to try.
bool Space::find_more_room(Need need, Time now) {
  // A stream that reads ahead comes here often, and gives its own blocks back.
  if (need != Need::kReadAhead && std::exchange(reviewed_at_, now) != now) {
    review_busy(Queue::kFetched, kMostTries, now);
    review_busy(Queue::kBusy, kMostTries, now);
    return true;
  }
  // A copy that is read again takes its room out of the free ranges, and so out of the reserve.
  const std::optional<SlotId> hot = blocks_.front(Queue::kHot);
  if (hot && (need >= Need::kNextBlock || (need == Need::kFetch && room_for_reads() < reserve()))) {
    set_queue(*hot, Queue::kSpare, now);
    return true;
  }
  return false;
}

// The tightest fit. Cached copies are spared while there is plenty of empty space.
std::optional<uint64_t> Space::choose_place(uint64_t size, Need need) const {
  const RangeSet& holes = blocks_.layout().holes();
  if ((need == Need::kPut && would_starve_fetches(size)) ||
      (need == Need::kReadAhead && would_starve_next_blocks(size))) {
    return std::nullopt;
  }
  if (holes.bytes() > 2 * headroom_.bytes()) {
    if (const auto hole = holes.best_fit(size, window_)) {
      return hole->begin;
    }
  }
  const auto free = free_ranges().best_fit(size, window_);
  return free ? std::optional(free->begin) : std::nullopt;
}

bool Space::would_starve_fetches(uint64_t size) const {
  return room_for_reads() < size + reserve() || would_starve_next_blocks(size);
}

// Half of the reserve stays free, so that a read that begins now finds room. Fragments are of no
// use to it, but only evictions could give it better.
bool Space::would_starve_next_blocks(uint64_t size) const {
  const uint64_t kept = reserve() / 2;
  const bool can_evict =
      (!policy_.empty() || blocks_.front(Queue::kAsked)) && !has_evicted_far_ahead();
  const uint64_t least = can_evict ? std::min(headroom_.large_size(), kept / 8) : 0;
  return free_ranges().bytes_from(least) < size + kept;
}

uint64_t Space::room_for_reads() const {
  return free_ranges().bytes() + blocks_.total(Queue::kFetched).bytes;
}

Duration Space::longest_wait(uint32_t size, BlockState state) const {
  const uint64_t needed = footprint(size);
  const uint64_t pinned = pinned_footprint();
  const uint64_t most = pool_bytes() - (state == BlockState::kPending ? reserve() : 0);
  if (needed > blocks_.layout().segment_at(0).size() || pinned + needed > most) {
    return 0s;
  }
  const bool is_blocked = compactor_.is_blocked(needed) || is_blocked_by_pins(needed) ||
                          has_leases_beyond(most - pinned - needed);
  return is_blocked ? kWaitWhileBlocked : kLongestWait;
}

// Counts only the leases that were found in the way, and none on pins.
bool Space::has_leases_beyond(uint64_t bytes) const {
  uint64_t leased = blocks_.total(Queue::kBusy).bytes;
  auto slot = blocks_.front(Queue::kBusy);
  for (size_t seen = 0; slot && leased > bytes && seen < kMostBlocksPerCall; ++seen) {
    if (blocks_[*slot].state == BlockState::kPinned || !blocks_.is_leased(*slot)) {
      leased -= footprint(blocks_[*slot].size);
    }
    slot = blocks_.behind(*slot);
  }
  return leased > bytes && !slot;
}

void Space::release(SlotId slot) {
  policy_.unlist(slot);
  blocks_.remove(slot);
  has_changed_ = true;
  if (demand_.bytes > 0) {
    next_search_ = {};
  }
}

// ---- States and queues.

void Space::save(SlotId slot, const Origin& origin, Time now) {
  policy_.unlist(slot);
  if (!origin.is_pinned) {
    policy_.add(slot, blocks_[slot].size, origin.position, origin.last_use, now);
  }
  if (origin.is_own) {
    blocks_.set_own(slot);
  }
  set_state(slot, origin.is_pinned ? BlockState::kPinned : BlockState::kSaved, Queue::kNone, now);
}

void Space::set_state(SlotId slot, BlockState state, Time now) {
  if (state != blocks_[slot].state) {
    set_state(slot, state, state == BlockState::kCached ? Queue::kFetched : Queue::kNone, now);
  }
}

void Space::touch(SlotId slot, Time now) {
  const Block& block = blocks_[slot];
  if (block.state == BlockState::kSaved || block.queue == Queue::kAsked ||
      block.queue == Queue::kOverdue) {
    policy_.touch(slot, now);
  } else if (block.queue == Queue::kSpare || block.queue == Queue::kHot) {
    set_queue(slot, Queue::kHot, now);
  }
}

Duration Space::touch_interval() const {
  return std::min(kSameUse, policy_.lifetime() / kUsesPerLifetime) / 2;
}

void Space::set_queue(SlotId slot, Queue queue, Time now) {
  const Block& block = blocks_[slot];
  set_state(slot, block.state, queue, queue == block.queue ? block.since : now);
}

void Space::set_state(SlotId slot, BlockState state, Queue queue, Time since) {
  policy_.unlist(slot);
  blocks_.set_state(slot, state, queue, since);
  if (can_be_victim(blocks_[slot])) {
    policy_.list(slot);
  }
}

// Catches up with what happens unannounced: leases end, and evictions fail to come.
void Space::review(Time now) {
  // Nothing should be evicted for room that is there.
  const bool is_thorough = is_short() && std::exchange(reviewed_at_, now) != now;
  review_busy(Queue::kFetched, is_thorough ? kMostTries : 2, now);
  review_busy(Queue::kBusy, is_thorough ? kMostTries / 4 : 1, now);
  while (const auto slot = blocks_.front(Queue::kAsked)) {
    if (now - blocks_[*slot].since < kOverdueAfter) {
      break;
    }
    set_queue(*slot, blocks_.is_busy(*slot) ? Queue::kBusy : Queue::kOverdue, now);
  }
  const uint64_t most_hot = policy_.empty() ? 0 : pool_bytes() / kMostHotCopies;
  while (blocks_.total(Queue::kHot).bytes > most_hot && is_short()) {
    set_queue(*blocks_.front(Queue::kHot), Queue::kSpare, now);
  }
}

void Space::review_busy(Queue queue, size_t count, Time now) {
  for (count = std::min(count, blocks_.total(queue).count); count > 0; --count) {
    review_busy(*blocks_.front(queue), now);
  }
}

void Space::review_busy(SlotId slot, Time now) {
  const Block& block = blocks_[slot];
  if (blocks_.is_busy(slot)) {
    set_queue(slot, now - block.since < kOverdueAfter ? block.queue : Queue::kBusy, now);
  } else {
    set_queue(slot, block.state == BlockState::kCached ? Queue::kSpare : Queue::kNone, now);
  }
}

// ---- Eviction.

std::optional<SlotId> Space::next_victim(Time now) {
  review(now);
  const uint64_t most_overdue = pool_bytes() / kMostEvictedAhead / 2 + demand_.first_size;
  if (blocks_.total(Queue::kOverdue).bytes > most_overdue ||
      blocks_.total(Queue::kAsked).count >= kMostBlocksPerCall || !is_short()) {
    return std::nullopt;
  }
  for (size_t tries = 0; tries < kMostTries && !policy_.empty(); ++tries) {
    const SlotId slot = *policy_.next_victim(now);
    if (!blocks_.is_busy(slot)) {
      set_state(slot, BlockState::kLeaving, Queue::kAsked, now);
      return slot;
    }
    set_queue(slot, Queue::kBusy, now);
  }
  return std::nullopt;
}

bool Space::is_pressed() const {
  return demand_.bytes > 0 || blocks_.total(Queue::kAsked).bytes > headroom_.bytes() / 4;
}

protocol::Room Space::room(Time now) const {
  const std::optional<SlotId> victim = policy_.next_victim(now);
  return {surplus(), victim ? static_cast<float>(policy_.used_up(*victim, now)) : 0};
}

int64_t Space::surplus() const {
  // Once fragments are well beyond what is tolerable, it is for moves to make room of them.
  const uint64_t unusable = std::min(fragment_bytes(), headroom_.tolerable_fragments() * 4 / 3);
  // Fetched blocks are the headroom at work, and will be back in a moment. Borrowed ones surely
  // will.
  const uint64_t borrowed = blocks_.borrowed_bytes();
  const uint64_t viewed = blocks_.total(Queue::kFetched).bytes - borrowed;
  const uint64_t lent =
      std::min(borrowed + std::min(viewed, headroom_.bytes() / 2), headroom_.bytes());
  const uint64_t coming =
      free_ranges().bytes() - unusable + lent + blocks_.total(Queue::kAsked).bytes;
  const uint64_t wanted =
      headroom_.bytes() + std::min(demand_.bytes, pool_bytes() / kMostEvictedAhead);
  return static_cast<int64_t>(coming - wanted);
}

bool Space::is_short() const {
  if (surplus() < 0) {
    return true;
  }
  // There are bytes enough, but not where or how they are wanted.
  const uint64_t asked = blocks_.total(Queue::kAsked).bytes;
  if (demand_.bytes == 0) {
    return obstacle_ != Obstacle::kNone && asked == 0 && !has_evicted_far_ahead();
  }
  const bool needs_more =
      (obstacle_ != Obstacle::kNone && !is_blocked_by_pins(demand_.first_size)) ||
      would_starve_fetches(demand_.first_size);
  return needs_more && asked < std::min(demand_.bytes, pool_bytes() / kMostEvictedAhead);
}

bool Space::has_evicted_far_ahead() const {
  return free_ranges().bytes() >= demand_.first_size + pool_bytes() / kMostEvictedAhead;
}

// Evictions have had their chance to make a place for the pins that are in the way.
bool Space::must_slide() const {
  return obstacle_ == Obstacle::kPinned && (policy_.empty() || has_evicted_far_ahead());
}

bool Space::is_blocked_by_pins(uint64_t size) const {
  return must_slide() && slider_.is_blocked(size);
}

uint64_t Space::fragment_bytes() const {
  return free_ranges().bytes() - free_ranges().bytes_from(headroom_.fragment_size());
}

// ---- Compaction.

std::vector<Move> Space::plan_moves(Time now) {
  std::vector<Move> moves;
  if (moves_under_way_ > 0) {
    return moves;
  }
  const Compactor::Search found = search(now);
  for (const auto [slot, to] : found.relocations) {
    const Block& block = blocks_[slot];
    if (!blocks_.drop_spares({to, to + block.footprint})) {
      break;
    }
    blocks_.begin_move(slot, to);
    moves.push_back({.slot = slot, .from = block.extent(), .to = {to, block.size}});
  }
  moves_under_way_ = moves.size();
  window_ = moves.empty() ? Range{} : found.first_window;
  return moves;
}

void Space::finish_move(const Move& move, bool moved) {
  blocks_.end_move(move.slot, move.to.offset, moved);
  has_changed_ = true;
  if (--moves_under_way_ == 0) {
    window_ = {};
  }
}

Compactor::Search Space::search(Time now) {
  const std::optional<Compactor::Goal> lacking = lacking_ranges();
  obstacle_ = lacking ? obstacle_ : Obstacle::kNone;
  if (now < next_search_ || !(has_changed_ || demand_.bytes > 0) ||
      !(lacking || is_worth_tidying())) {
    return {};
  }
  has_changed_ = false;
  const Compactor::Goal tidying{headroom_.fragment_size(), kWindowsToTry, kLeastYield};
  Compactor::Search found = compactor_.search(lacking.value_or(tidying));
  for (const SlotId slot : found.found_busy) {
    set_queue(slot, Queue::kBusy, now);
  }
  obstacle_ = lacking ? found.obstacle : Obstacle::kNone;
  if (demand_.bytes > 0 && must_slide() && slider_.advance(demand_.first_size)) {
    obstacle_ = Obstacle::kNone;
  }
  next_search_ = found.relocations.empty() ? now + kSearchAgainAfter : now;
  return found;
}

// For the first waiter, or else for the large blocks to come. Evictions on their way are counted.
std::optional<Compactor::Goal> Space::lacking_ranges() const {
  uint64_t size = demand_.first_size;
  uint64_t count = size == 0 ? 0 : demand_.bytes / size;
  if (demand_.bytes == 0 || free_ranges().largest() >= size) {
    size = headroom_.large_size();
    count = headroom_.large_ranges();
    // Those that readers hold will come back, and a smaller block may have been put in a large one.
    count -= count == 0 ? 0 : std::min(count, 4 * blocks_.total(Queue::kFetched).bytes / size);
  }
  auto asked = blocks_.front(Queue::kAsked);
  for (size_t seen = 0; asked && count > 0 && seen < kMostTries; ++seen) {
    count -= std::min(count, blocks_[*asked].footprint / size);
    asked = blocks_.behind(*asked);
  }
  return free_ranges().fits(size, count) ? std::nullopt
                                         : std::optional(Compactor::Goal{size, count});
}

bool Space::is_worth_tidying() const {
  return demand_.bytes == 0 && fragment_bytes() > headroom_.tolerable_fragments() &&
         free_ranges().bytes() < 2 * pool_bytes() / kMostEvictedAhead;
}

}  // namespace poolkv::owner
