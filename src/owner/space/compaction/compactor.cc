#include "owner/space/compaction/compactor.h"

#include <algorithm>

namespace poolkv::owner {
namespace {

constexpr int kRoomsToGrow = 8;
constexpr int kVictimsToLookAt = 64;
constexpr int kPlacesAtRandom = 16;
constexpr uint64_t kBlocksPerSearch = 4096;
constexpr Duration kLookAgainAfter = 1ms;
// Longer than a transfer or a put keeps a block busy, so that only pins and leases are left.
constexpr Duration kHopelessAfter = 100ms;
// After a failover or a fence, though, the masters may decide nothing for a serving lease or two.
constexpr Duration kHopelessWithoutMastersAfter = 3s;

// To evict a value that has just been used is as bad as to move it this many times. It is computed
// again, and so is the rest of its chain.
constexpr double kCostOfYoungVictim = 50;

bool is_on_its_way_out(const Block& block) {
  return block.moving || block.standing == Standing::kSpare || block.standing == Standing::kAsked;
}

}  // namespace

void Compactor::pursue(std::optional<Goal> goal, Time now) {
  if (!goal) {
    abandon();
    return;
  }
  if (window_) {
    const auto room = blocks_.layout().free_ranges().containing(window_->begin);
    if (*goal == goal_ && !(room && room->end >= window_->end)) {
      if (now - looked_at_ >= kLookAgainAfter) {
        looked_at_ = now;
        cleared_to_ = window_->begin;  // Some block that was leaving may have stayed.
      }
      return;
    }
  } else if (*goal == goal_ && now - looked_at_ < kLookAgainAfter) {
    return;
  }
  goal_ = *goal;
  looked_at_ = now;
  window_ = cheapest_window();
  if (!window_ && goal_.urgent) {
    window_ = sweep_on(now);
  }
  if (window_) {
    cleared_to_ = window_->begin;
    note_allocated(goal_.size);
  }
}

std::optional<SlotId> Compactor::next_block() {
  while (window_) {
    const auto occupant = blocks_.layout().first_in({cleared_to_, window_->end});
    if (!occupant) {
      break;
    }
    if (is_on_its_way_out(blocks_[occupant->slot])) {
      cleared_to_ = occupant->range.end;
    } else if (is_obstacle(occupant->slot, *window_, goal_)) {
      abandon();
    } else {
      return occupant->slot;
    }
  }
  return std::nullopt;
}

std::optional<Range> Compactor::destination(uint64_t size) const {
  return destination(size, *window_, goal_);
}

void Compactor::note_allocated(uint64_t size) {
  if (stuck_ && size >= stuck_->size) {
    stuck_.reset();
  }
}

bool Compactor::is_hopeless(uint64_t size, Time now) const {
  if (!stuck_ || size < stuck_->size || stuck_->swept < blocks_.layout().bytes() ||
      now - stuck_->since < kHopelessAfter) {
    return false;
  }
  const bool counts_on_masters = now - stuck_->since < kHopelessWithoutMastersAfter;
  return !sweep(sweep_from_, {size, true, counts_on_masters}).window;
}

std::optional<Range> Compactor::cheapest_window() {
  Search search;
  for (const Range room : seeds()) {
    grow(room, search);
  }
  if (search.window && search.cost <= static_cast<double>(goal_.size)) {
    return search.window;
  }
  // Rooms that can grow are used up, so the largest that remain are often hemmed in by blocks too
  // large to move. Any stretch of small blocks does better.
  const Layout& layout = blocks_.layout();
  for (int tries = 0; tries < kPlacesAtRandom; ++tries) {
    if (const auto occupant = layout.first_in({random_.below(layout.bytes()), layout.bytes()})) {
      grow(occupant->range, search);
    }
  }
  return search.window;
}

// Considers the windows that reach from the seed upwards and downwards.
void Compactor::grow(Range seed, Search& search) const {
  const auto consider = [&](Range window) {
    if (search.blocks_seen >= kBlocksPerSearch) {
      return;
    }
    const Survey found = survey(window, goal_);
    search.blocks_seen += found.blocks_seen;
    if (!found.obstacle && (!search.window || found.cost < search.cost)) {
      search.window = window;
      search.cost = found.cost;
    }
  };
  const Range segment = blocks_.layout().segment_at(seed.begin);
  if (seed.begin + goal_.size <= segment.end) {
    consider({seed.begin, seed.begin + goal_.size});
  }
  if (segment.begin + goal_.size <= seed.end) {
    consider({seed.end - goal_.size, seed.end});
  }
}

// The largest of the rooms that evictions under way will leave, and of those that are too small.
std::vector<Range> Compactor::seeds() const {
  const RangeSet& rooms = blocks_.layout().free_ranges();
  std::vector<Range> seeds;
  for (auto victim = blocks_.oldest(Standing::kAsked);
       victim && std::ssize(seeds) < kVictimsToLookAt; victim = blocks_.next_oldest(*victim)) {
    const Range place = blocks_[*victim].range();
    const Range segment = blocks_.layout().segment_at(place.begin);
    seeds.push_back(
        {std::max(segment.begin, rooms.containing(place.begin - 1).value_or(place).begin),
         std::min(segment.end, rooms.containing(place.end).value_or(place).end)});
  }
  std::ranges::stable_sort(seeds, std::greater(), &Range::size);
  seeds.resize(std::min<size_t>(seeds.size(), kRoomsToGrow));
  rooms.largest_below(goal_.size, kRoomsToGrow, [&](Range room) { seeds.push_back(room); });
  return seeds;
}

// Goes on round the pool, and keeps track of how long it has been in vain.
std::optional<Range> Compactor::sweep_on(Time now) {
  const Sweep found = sweep(sweep_from_, goal_);
  sweep_from_ = (sweep_from_ + found.distance) % blocks_.layout().bytes();
  if (!stuck_ || stuck_->size != goal_.size) {
    stuck_ = Stuck{.size = goal_.size, .since = now};
  }
  stuck_->swept += found.distance;
  return found.window;
}

// The first window from `from` on that has no obstacle, within a bounded effort.
Compactor::Sweep Compactor::sweep(uint64_t from, Goal goal) const {
  const Layout& layout = blocks_.layout();
  Sweep result;
  for (uint64_t seen = 0;
       seen < kBlocksPerSearch && result.distance < layout.bytes() + goal.size;) {
    const uint64_t begin = (from + result.distance) % layout.bytes();
    const Range window{begin, begin + goal.size};
    const Range segment = layout.segment_at(begin);
    if (window.end > segment.end) {
      result.distance += segment.end - begin;
      continue;
    }
    const Survey found = survey(window, goal);
    if (!found.obstacle) {
      result.window = window;
      break;
    }
    seen += found.blocks_seen;
    result.distance += found.obstacle->end - begin;
  }
  return result;
}

Compactor::Survey Compactor::survey(Range window, Goal goal) const {
  Survey result;
  Range rest = window;
  while (const auto occupant = blocks_.layout().first_in(rest)) {
    result.blocks_seen += 1;
    if (is_obstacle(occupant->slot, window, goal)) {
      result.obstacle = occupant->range;
      break;
    }
    if (!is_on_its_way_out(blocks_[occupant->slot])) {
      result.cost += cost_to_clear(occupant->slot, window, goal);
    }
    rest.begin = occupant->range.end;
  }
  return result;
}

double Compactor::cost_to_clear(SlotId slot, Range window, Goal goal) const {
  const Block& block = blocks_[slot];
  const uint64_t size = footprint(block.size);
  if (!goal.urgent || state_of(block.standing) != BlockState::kSaved ||
      destination(size, window, goal)) {
    return static_cast<double>(size);
  }
  // Even a small one cuts its chain. Most reads come early in a value's life.
  const double left = policy_.life_left(slot, looked_at_);
  const uint64_t harm = size + goal.size / 8;
  return kCostOfYoungVictim * left * left * static_cast<double>(harm);
}

bool Compactor::is_obstacle(SlotId slot, Range window, Goal goal) const {
  const Block& block = blocks_[slot];
  if (goal.counts_on_masters && block.standing != Standing::kPinned && !blocks_.is_leased(slot)) {
    return false;
  }
  const auto can_move = [&] { return destination(footprint(block.size), window, goal); };
  switch (block.standing) {
    case Standing::kSpare:
    case Standing::kAsked:
      return block.moving;
    case Standing::kHeld:
      return !goal.urgent || blocks_.is_busy(slot);
    case Standing::kFavoured:
    case Standing::kSaved:
    case Standing::kPassedOver:
      return !(goal.urgent || can_move()) || blocks_.is_busy(slot);
    case Standing::kPinned:
      return !can_move() || blocks_.is_busy(slot);
    default:
      return true;
  }
}

std::optional<Range> Compactor::destination(uint64_t size, Range window, Goal goal) const {
  const RangeSet& rooms = blocks_.layout().free_ranges();
  return rooms.best_fit(size, [&](Range room) {
    // To spoil one large room for the sake of another would never end.
    return !room.overlaps(window) && room.size() % goal.size >= size;
  });
}

}  // namespace poolkv::owner
