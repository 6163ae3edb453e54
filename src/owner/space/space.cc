#include "owner/space/space.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "owner/space/tidying.h"
#include "owner/space/trial.h"

namespace poolkv::owner {
namespace {

// Bounds on the work of one call.
constexpr int kPlacesToTry = 64;
constexpr int kSparesToTry = 8;
constexpr int kVictimsToTry = 16;
constexpr size_t kHeldPerPoll = 2;
constexpr size_t kHeldWhenShort = 64;

// An eviction takes about a millisecond, unless its shard is failing over.
constexpr Duration kOverdueAfter = 20ms;
// When allocations have queued for this long, moves are not keeping up.
constexpr Duration kPatienceWithMoves = 5ms;

// Shares of the pool, as divisors.
constexpr uint64_t kFavouredShare = 64;
constexpr uint64_t kOverdueShare = 16;

Standing first_standing(Tenure tenure) {
  switch (tenure) {
    case Tenure::kCached:
      return Standing::kHeld;
    case Tenure::kPending:
      return Standing::kPending;
    case Tenure::kSaved:
      return Standing::kSaved;
    case Tenure::kPinned:
      return Standing::kPinned;
    default:
      return Standing::kEnded;
  }
}

double fading(Duration age) {
  return std::exp(-in_seconds(age) / TRIAL(TAU, 2));
}

}  // namespace

Space::Space(uint64_t pool_bytes, Tenants& tenants)
    : blocks_(pool_bytes, tenants), reserve_(pool_bytes) {}

std::optional<Extent> Space::allocate(SlotId slot, uint32_t size, Tenure tenure, Time now) {
  POOLKV_CHECK(tenure == Tenure::kCached || tenure == Tenure::kPending);
  const auto offset = make_hole(footprint(size), tenure, now);
  if (!offset) {
    return std::nullopt;
  }
  const Extent extent{*offset, size};
  blocks_.add(slot, extent, first_standing(tenure), now);
  if (tenure == Tenure::kPending) {
    head_ = (*offset + footprint(size)) % blocks_.layout().bytes();
  }
  ranking_.reset(slot);
  reserve_.note_request(footprint(size),
                        2 * blocks_.taken(Standing::kHeld) + blocks_.taken(Standing::kPending));
  clearing_.note_allocated(footprint(size));
  return extent;
}

std::optional<uint64_t> Space::make_hole(uint64_t size, Tenure tenure, Time now) {
  bool reviewed = false;
  for (int tries = 0; tries < kPlacesToTry; ++tries) {
    if (const auto offset = choose_place(size, tenure)) {
      if (blocks_.empty_out({*offset, *offset + size}, now)) {
        return offset;
      }
    } else if (!reviewed) {
      blocks_.review_held(kHeldWhenShort, now);
      reviewed = true;
    } else if (!clearing_.is_urgent() && blocks_.layout().rooms().largest() >= size) {
      clearing_.abandon();
    } else {
      break;
    }
  }
  return std::nullopt;
}

std::optional<uint64_t> Space::choose_place(uint64_t size, Tenure tenure) const {
  const Layout& layout = blocks_.layout();
  if (TRIAL(RING, 0) && tenure == Tenure::kPending) {
    const auto room = layout.rooms().containing(head_);
    return room && room->end >= head_ + size ? std::optional(head_) : std::nullopt;
  }
  const auto is_open = [&](Range room) { return !clearing_.claims(room, size); };
  // A cached block leaves a room as large as it was, so it may as well spare the other cached ones.
  // A block that stays takes the tightest room, unless there is plenty of empty space.
  if (tenure == Tenure::kCached || layout.holes().bytes() > 2 * reserve_.bytes()) {
    if (const auto hole = layout.holes().best_fit(size, is_open)) {
      return hole->begin;
    }
  }
  if (tenure == Tenure::kCached) {
    auto spare = blocks_.oldest(Standing::kSpare);
    for (int tries = 0; spare && tries < kSparesToTry; ++tries) {
      const uint64_t offset = blocks_[*spare].offset;
      const Range room = *layout.rooms().containing(offset);
      if (room.size() >= size && is_open(room)) {
        const auto hole_below = layout.holes().containing(offset - 1);
        const uint64_t begin = hole_below ? hole_below->begin : offset;
        return std::clamp(begin, room.begin, room.end - size);
      }
      spare = blocks_.next_oldest(*spare);
    }
  }
  const auto room = layout.rooms().best_fit(size, is_open);
  return room ? std::optional(room->begin) : std::nullopt;
}

void Space::release(SlotId slot) {
  if (blocks_[slot].standing == Standing::kSaved) {
    ranking_.leave(slot);
  }
  blocks_.remove(slot);
}

void Space::set_tenure(SlotId slot, Tenure tenure, Time now) {
  const Block& block = blocks_[slot];
  const Tenure before = tenure_of(block.standing);
  if (tenure == before && tenure != Tenure::kLeaving) {
    return;
  }
  if (before == Tenure::kPending && (tenure == Tenure::kSaved || tenure == Tenure::kPinned)) {
    intake_ = intake_ * fading(now - intake_at_) + static_cast<double>(footprint(block.size));
    intake_at_ = now;
  }
  set_standing(slot, first_standing(tenure), now);
}

void Space::set_standing(SlotId slot, Standing standing, Time now) {
  if (blocks_[slot].standing == Standing::kSaved) {
    ranking_.leave(slot);
  }
  blocks_.set_standing(slot, standing, now);
  if (standing == Standing::kSaved) {
    ranking_.enter(slot, now);
  }
}

void Space::describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses) {
  ranking_.describe(slot, position, past_uses);
}

void Space::touch(SlotId slot, Time now) {
  ranking_.touch(slot, now);
  const Standing standing = blocks_[slot].standing;
  if (standing == Standing::kSpare || standing == Standing::kFavoured) {
    blocks_.set_standing(slot, Standing::kFavoured, now);
  }
}

uint8_t Space::uses(SlotId slot) const {
  return ranking_.uses(slot);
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
  if (TRIAL(RING, 0) == 2) {
    const auto tail = ring_tail(now);
    if (!tail || blocks_[*tail].standing != Standing::kSaved || ranking_.was_read(*tail)) {
      return std::nullopt;
    }
    set_standing(*tail, Standing::kAsked, now);
    return tail;
  }
  auto victim = is_short_of_room() ? victim_by_rank(now) : std::nullopt;
  if (!victim) {
    victim = victim_in_window(now);
  }
  if (victim) {
    set_standing(*victim, Standing::kAsked, now);
  }
  return victim;
}

// Catches up with what happens unannounced: leases end, and evictions fail to come.
void Space::review(Time now) {
  reviewed_at_ = now;
  if (first_waiting_ == 0) {
    none_waited_at_ = now;
  }
  blocks_.review_held(kHeldPerPoll, now);
  while (const auto slot = blocks_.oldest(Standing::kAsked)) {
    if (now - blocks_[*slot].since < kOverdueAfter) {
      break;
    }
    set_standing(*slot, blocks_.is_busy(*slot) ? Standing::kEnded : Standing::kOverdue, now);
  }
  for (int tries = 0; tries < kPlacesToTry && is_short_of_room(); ++tries) {
    const auto coldest = blocks_.oldest(Standing::kFavoured);
    const bool has_too_much =
        blocks_.taken(Standing::kFavoured) > blocks_.layout().bytes() / kFavouredShare;
    if (!coldest || (!has_too_much && blocks_.oldest(Standing::kSaved))) {
      break;
    }
    set_standing(*coldest, Standing::kSpare, now);
  }
  clearing_.pursue(clearing_goal(), now);
}

bool Space::is_short_of_room() const {
  const Layout& layout = blocks_.layout();
  const uint64_t coming =
      std::max<int64_t>(layout.rooms().bytes_from(reserve_.usual_size() / TRIAL(USE, 2)),
                        layout.rooms().bytes() - layout.bytes() / TRIAL(SLIV, 32) -
                            TRIAL(ESC, 1) * waiting_bytes_) +
      blocks_.taken(Standing::kAsked);
  // Held blocks are the reserve at work, and most come back in a moment; but some never do.
  const uint64_t lent =
      std::min(blocks_.taken(Standing::kHeld), uint64_t(reserve_.bytes() * TRIAL(LENT, 0.5)));
  return coming + lent < reserve_.bytes() + std::min(waiting_bytes_, layout.bytes() / 8);
}

std::optional<Clearing::Goal> Space::clearing_goal() const {
  const RangeSet& rooms = blocks_.layout().rooms();
  if (TRIAL(RING, 0)) {
    return std::nullopt;
  }
  if (first_waiting_ > rooms.largest()) {
    return Clearing::Goal{.size = first_waiting_, .urgent = true};
  }
  if (!rooms.fits(reserve_.large_size(), reserve_.large_count())) {
    return Clearing::Goal{.size = reserve_.large_size(), .urgent = false};
  }
  return std::nullopt;
}

std::optional<SlotId> Space::victim_by_rank(Time now) {
  if (blocks_.taken(Standing::kFavoured) > blocks_.layout().bytes() / kFavouredShare) {
    return std::nullopt;  // Cached copies go first.
  }
  for (int tries = 0; tries < kVictimsToTry; ++tries) {
    const auto slot = ranking_.least_worth(now);
    if (!slot || !blocks_.is_busy(*slot)) {
      return slot;
    }
    set_standing(*slot, Standing::kSaved, now);  // It is in use, so it starts afresh.
  }
  return std::nullopt;
}

std::optional<SlotId> Space::victim_in_window(Time now) {
  while (clearing_.is_urgent()) {
    const auto slot = clearing_.next_block();
    if (!slot || blocks_[*slot].standing == Standing::kPinned) {
      break;
    }
    const Block& block = blocks_[*slot];
    if (tenure_of(block.standing) == Tenure::kCached) {
      set_standing(*slot, Standing::kSpare, now);
      continue;
    }
    const bool can_wait = now - none_waited_at_ < kPatienceWithMoves && !TRIAL(NOMOVE, 0);
    return can_wait && clearing_.destination(footprint(block.size)) ? std::nullopt : slot;
  }
  return std::nullopt;
}

// RING=1 keeps one gap that travels round the pool, and moves every block that it meets to its
// other end. RING=2 evicts them instead, unless they were read since the last lap. NOMOVE=1 only
// evicts.
std::optional<SlotId> Space::ring_tail(Time now) {
  const Layout& layout = blocks_.layout();
  uint64_t from = head_;
  for (int tries = 0; tries < 4096; ++tries) {
    const Range segment = layout.segment_at(head_);
    const uint64_t wanted = std::max(reserve_.bytes() / 2, first_waiting_);
    const auto next = layout.first_in({from, std::min(segment.end, head_ + wanted)});
    if (!next && head_ + std::max(first_waiting_, reserve_.usual_size()) > segment.end) {
      from = head_ = segment.end % layout.bytes();
      continue;
    }
    if (!next) {
      break;
    }
    const Standing standing = blocks_[next->slot].standing;
    from = next->range.end;
    if (standing == Standing::kFavoured ||
        (standing == Standing::kHeld && !blocks_.is_busy(next->slot))) {
      set_standing(next->slot, Standing::kSpare, now);
    } else if (standing == Standing::kSpare || standing == Standing::kAsked ||
               (blocks_[next->slot].moving && next->range.begin > head_)) {
    } else if ((standing == Standing::kSaved || standing == Standing::kPinned) &&
               !blocks_.is_busy(next->slot)) {
      return next->slot;
    } else {
      from = head_ = next->range.end % layout.bytes();
    }
  }
  return std::nullopt;
}

std::optional<Move> Space::plan_move(Time now) {
  if (TRIAL(NOMOVE, 0)) {
    return std::nullopt;
  }
  for (int tries = 0; TRIAL(RING, 0); ++tries) {
    const auto slot = ring_tail(now);
    if (!slot || tries == 64) {
      return std::nullopt;
    }
    const Block& block = blocks_[*slot];
    const Range to{head_, head_ + footprint(block.size)};
    const auto room = blocks_.layout().rooms().containing(head_);
    if (TRIAL(RING, 0) == 2 && block.standing == Standing::kSaved && !ranking_.was_read(*slot)) {
      return std::nullopt;
    }
    if (room && room->end >= to.end && blocks_.empty_out(to, now)) {
      ranking_.forget_reads(*slot);
      blocks_.begin_move(*slot, to.begin);
      head_ = to.end;
      return Move{.slot = *slot, .from = block.extent(), .to = {to.begin, block.size}};
    }
    if (TRIAL(RING, 0) == 2 && blocks_.oldest(Standing::kAsked)) {
      return std::nullopt;
    }
    ranking_.forget_reads(*slot);
    head_ = block.range().end % blocks_.layout().bytes();
  }
  clearing_.pursue(clearing_goal(), now);
  for (int tries = 0; tries < kPlacesToTry; ++tries) {
    const auto slot = clearing_.next_block();
    if (!slot) {
      break;
    }
    const Block& block = blocks_[*slot];
    const auto room = clearing_.destination(footprint(block.size));
    if (!room) {
      break;
    }
    if (blocks_.empty_out({room->begin, room->begin + footprint(block.size)}, now)) {
      blocks_.begin_move(*slot, room->begin);
      return Move{.slot = *slot, .from = block.extent(), .to = {room->begin, block.size}};
    }
  }
  const RangeSet& rooms = blocks_.layout().rooms();
  if (now >= tidy_at_ &&
      blocks_.layout().holes().bytes() > blocks_.layout().bytes() / TRIAL(EMPTY, 22) &&
      rooms.bytes() - rooms.bytes_from(reserve_.usual_size() / TRIAL(USE, 2)) >
          blocks_.layout().bytes() / TRIAL(TIDY, 96) &&
      !clearing_.is_urgent() && rooms.bytes() < blocks_.layout().bytes() / 4) {
    if (const auto found = best_tidying(blocks_, reserve_)) {
      const Block& block = blocks_[found->slot];
      if (!clearing_.claims({found->to, found->to + block.size}, 0) &&
          blocks_.empty_out({found->to, found->to + footprint(block.size)}, now)) {
        blocks_.begin_move(found->slot, found->to);
        return Move{.slot = found->slot, .from = block.extent(), .to = {found->to, block.size}};
      }
    }
    tidy_at_ = now + 1ms;
  }
  return std::nullopt;
}

void Space::finish_move(const Move& move, bool moved) {
  blocks_.end_move(move.slot, move.to.offset, moved);
  if (!moved) {
    clearing_.abandon();
  }
}

bool Space::can_make_room(uint32_t size) const {
  const Layout& layout = blocks_.layout();
  const uint64_t needed = footprint(size);
  return needed <= layout.segment_at(0).size() &&
         blocks_.taken(Standing::kPinned) + needed <= layout.bytes() &&
         !clearing_.is_hopeless(needed, reviewed_at_);
}

uint64_t Space::bytes(Tenure tenure) const {
  return blocks_.value_bytes(tenure);
}

protocol::OwnerLoad Space::load(Time now) const {
  const Layout& layout = blocks_.layout();
  const auto pool = static_cast<double>(layout.bytes());
  const auto droppable =
      static_cast<double>(layout.rooms().bytes_from(reserve_.usual_size() / TRIAL(USE, 2)));
  const double spare = std::max(0.0, droppable - static_cast<double>(reserve_.bytes()));
  const double rate = intake_ * fading(now - intake_at_) / TRIAL(TAU, 2);
  return {.spare = static_cast<float>(spare / pool),
          .turnover = static_cast<float>(rate / pool),
          .age = static_cast<float>(const_cast<Ranking&>(ranking_).margin(now))};
}

}  // namespace poolkv::owner
