#include "owner/space/compaction/compactor.h"

#include <algorithm>

#include "owner/space/tuning.h"

namespace poolkv::owner {
namespace {

bool can_move(const Block& block) {
  return block.is_here_to_stay() && block.queue != Queue::kBusy;
}

bool is_on_its_way_out(const Block& block) {
  return block.queue == Queue::kSpare || block.queue == Queue::kAsked;
}

}  // namespace

Compactor::Search Compactor::search(Goal goal) {
  size_ = goal.size;
  blocks_seen_ = 0;
  std::vector<Window> windows = find_windows();
  std::ranges::stable_sort(windows, std::greater(), &Window::best_yield);

  Search search;
  std::vector<Range> withheld;
  for (uint64_t found = 0; found < goal.count && found * size_ < kMostWonAtOnce; ++found) {
    const std::optional<Plan> plan = best_plan(windows, goal.least_yield, search);
    if (!plan) {
      break;
    }
    search.first_window = found == 0 ? plan->window : search.first_window;
    std::ranges::copy(plan->relocations, std::back_inserter(search.relocations));
    std::ranges::copy(withhold(*plan), std::back_inserter(withheld));
    std::erase_if(windows, [&](const Window& other) {
      return other.range.overlaps(plan->window) ||
             std::ranges::any_of(withheld, [&](Range each) { return each.overlaps(other.range); });
    });
  }
  for (const Range range : withheld) {
    blocks_.layout().offer(range);
  }
  search.obstacle = search.relocations.empty() ? search.obstacle : Obstacle::kNone;
  return search;
}

// The windows are in order of the yield that they could have at best.
std::optional<Compactor::Plan> Compactor::best_plan(std::vector<Window>& windows,
                                                    double least_yield, Search& search) {
  const auto is_busy = [&](SlotId slot) { return blocks_.is_busy(slot); };
  const auto is_pinned = [&](SlotId slot) { return blocks_[slot].state == BlockState::kPinned; };
  std::optional<Plan> best;
  for (Window& window : windows) {
    const double to_beat = best ? best->yield : least_yield;
    if (window.best_yield() <= to_beat || (best && blocks_seen_ >= kMostBlocksPerCall)) {
      break;
    }
    blocks_seen_ += window.to_move.size();
    std::optional<Plan> plan = find_destinations(window);
    if (!plan || plan->yield <= to_beat) {
      const bool has_pins = std::ranges::any_of(window.to_move, is_pinned);
      search.obstacle = std::max(search.obstacle, has_pins ? Obstacle::kPinned : Obstacle::kSaved);
    } else if (std::ranges::none_of(window.to_move, is_busy)) {
      best = std::move(plan);
    } else {
      std::ranges::copy_if(window.to_move, std::back_inserter(search.found_busy), is_busy);
    }
  }
  return best;
}

// Keeps the plan's window and destinations from the next plan. Gives what is to be offered again.
std::vector<Range> Compactor::withhold(const Plan& plan) {
  Layout& layout = blocks_.layout();
  std::vector<Range> ranges;
  for (uint64_t offset = plan.window.begin; offset < plan.window.end;) {
    const std::optional<Range> free = layout.free_ranges().containing(offset);
    offset = (free ? *free : layout.first_in({offset, offset + 1})->range).end;
    if (free) {
      ranges.push_back(*free);
    }
  }
  for (const auto [slot, to] : plan.relocations) {
    ranges.push_back({to, to + blocks_[slot].footprint});
  }
  for (const Range range : ranges) {
    layout.withhold(range);
  }
  return ranges;
}

bool Compactor::is_blocked(uint64_t size) const {
  return size >= blocked_size_ && blocked_for_ >= blocks_.layout().bytes();
}

// Those that reach up or down from the largest fragments, and the next ones along the pool.
std::vector<Compactor::Window> Compactor::find_windows() {
  const Layout& layout = blocks_.layout();
  std::vector<Window> windows;
  layout.free_ranges().largest_below(size_, kWindowsToTry, [&](Range fragment) {
    const Range segment = layout.segment_at(fragment.begin);
    if (blocks_seen_ < kMostBlocksPerCall / 2 && fragment.begin + size_ <= segment.end) {
      windows.push_back(survey({fragment.begin, fragment.begin + size_}));
    }
    if (blocks_seen_ < kMostBlocksPerCall / 2 && segment.begin + size_ <= fragment.end) {
      windows.push_back(survey({fragment.end - size_, fragment.end}));
    }
  });
  sweep(windows);
  std::erase_if(windows, [](const Window& each) { return each.immovable || each.to_move.empty(); });
  return windows;
}

// Fragments that can grow are soon used up, and the rest are hemmed in. This finds what they miss.
void Compactor::sweep(std::vector<Window>& windows) {
  const Layout& layout = blocks_.layout();
  if (std::exchange(blocked_size_, size_) != size_) {
    blocked_for_ = 0;
  }
  uint64_t distance = 0;
  for (int found = 0; found < kWindowsToTry && distance < layout.bytes();) {
    uint64_t next = layout.segment_at(sweep_at_).end;
    bool is_blocked = true;
    if (sweep_at_ + size_ <= next) {
      Window window = survey({sweep_at_, sweep_at_ + size_});
      next = window.immovable.value_or(window.range).end;
      is_blocked = window.has_lease;
      if (!window.immovable) {
        windows.push_back(std::move(window));
        found += 1;
      }
    }
    distance += next - sweep_at_;
    blocked_for_ = is_blocked ? blocked_for_ + next - sweep_at_ : 0;
    sweep_at_ = next % layout.bytes();
    if (blocks_seen_ >= kMostBlocksPerCall) {
      break;
    }
  }
}

// The window is `core`, the whole of the blocks at its ends, and the free ranges beside those.
Compactor::Window Compactor::survey(Range core) {
  const Layout& layout = blocks_.layout();
  Window window{.range = core};
  for (Range rest = core; const auto occupant = layout.first_in(rest);) {
    rest.begin = occupant->range.end;
    const Block& block = blocks_[occupant->slot];
    blocks_seen_ += 1;
    window.range = window.range.spanning(occupant->range);
    if (block.is_moving || !(can_move(block) || is_on_its_way_out(block))) {
      const bool is_leased = blocks_.is_leased(occupant->slot);
      window.immovable = is_leased || !window.has_lease ? occupant->range : window.immovable;
      window.has_lease |= is_leased;
    } else if (can_move(block)) {
      window.to_move.push_back(occupant->slot);
      window.bytes_to_move += occupant->range.size();
    }
  }
  const Range segment = layout.segment_at(core.begin);
  uint64_t usable_before = 0;
  for (const uint64_t beside : {window.range.begin - 1, window.range.end}) {
    if (const auto free = layout.free_ranges().containing(beside);
        free && free->overlaps(segment)) {
      window.range = window.range.spanning(*free);
      usable_before += usable(free->size());
    }
  }
  window.gain = static_cast<double>(window.range.size()) - usable_before;
  return window;
}

// Best fit, for the largest blocks first. Each place is withheld meanwhile, to be found only once.
std::optional<Compactor::Plan> Compactor::find_destinations(Window& window) {
  Layout& layout = blocks_.layout();
  std::ranges::stable_sort(window.to_move, std::greater(),
                           [&](SlotId slot) { return blocks_[slot].size; });
  Plan plan{.window = window.range};
  double gain = window.gain;
  for (const SlotId slot : window.to_move) {
    const uint64_t size = blocks_[slot].footprint;
    const auto free = layout.free_ranges().best_fit(size, window.range);
    if (!free) {
      break;
    }
    gain -= usable(free->size()) - usable(free->size() - size);
    plan.relocations.push_back({slot, free->begin});
    layout.withhold({free->begin, free->begin + size});
  }
  for (const auto [slot, to] : plan.relocations) {
    layout.offer({to, to + blocks_[slot].footprint});
  }
  plan.yield = gain / static_cast<double>(window.bytes_to_move);
  return plan.relocations.size() == window.to_move.size() ? std::optional(plan) : std::nullopt;
}

double Compactor::usable(uint64_t free_bytes) const {
  return free_bytes >= size_ ? static_cast<double>(free_bytes) : 0;
}

}  // namespace poolkv::owner
