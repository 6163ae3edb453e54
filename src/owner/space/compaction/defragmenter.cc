#include "owner/space/compaction/defragmenter.h"

namespace poolkv::owner {
namespace {

constexpr int kFragmentsToTry = 24;
constexpr double kLeastYield = 0.1;  // Bytes won for each byte moved.
constexpr Duration kPauseAfterFailing = 2ms;

// Shares of the pool.
constexpr double kAcceptablyEmpty = 0.0475;
constexpr double kFarFromFull = 0.25;
constexpr double kAcceptableFragments = 0.01;

bool is_here_to_stay(Standing standing) {
  return standing == Standing::kSaved || standing == Standing::kPinned ||
         standing == Standing::kFavoured;
}

// Whether so much of the pool lies empty, and so much of that in fragments, that moves would pay.
bool is_untidy(const Blocks& blocks, const Headroom& headroom) {
  const Layout& layout = blocks.layout();
  const auto share = [&](uint64_t bytes) {
    return static_cast<double>(bytes) / static_cast<double>(layout.bytes());
  };
  return headroom.empty_share() > kAcceptablyEmpty &&
         share(layout.free_ranges().bytes()) < kFarFromFull &&
         share(headroom.fragment_bytes()) > kAcceptableFragments;
}

std::optional<Relocation> best_tidying(const Blocks& blocks, const Headroom& headroom) {
  const Layout& layout = blocks.layout();
  const auto waste = [&](uint64_t room) { return room < headroom.fragment_size() ? room : 0; };
  const auto waste_at = [&](uint64_t offset) {
    const auto room = layout.free_ranges().containing(offset);
    return room ? waste(room->size()) : 0;
  };

  std::optional<Relocation> best;
  double best_yield = kLeastYield;
  const auto consider = [&](uint64_t offset) {
    const auto occupant = layout.first_in({offset, offset + 1});
    if (!occupant || !is_here_to_stay(blocks[occupant->slot].standing)) {
      return;
    }
    const Range from = occupant->range;
    const auto to = layout.free_ranges().best_fit(
        from.size(), [&](Range room) { return room.end != from.begin && room.begin != from.end; });
    if (!to || to->size() % headroom.large_size() < from.size()) {
      return;  // It would spoil a large room.
    }
    const uint64_t beside = waste_at(from.begin - 1) + waste_at(from.end);
    const auto before = static_cast<double>(beside + waste(to->size()));
    const auto after =
        static_cast<double>(waste(beside + from.size()) + waste(to->size() - from.size()));
    const double yield = (before - after) / static_cast<double>(from.size());
    if (yield > best_yield && !blocks.is_busy(occupant->slot)) {
      best = {occupant->slot, *to};
      best_yield = yield;
    }
  };
  layout.free_ranges().largest_below(headroom.fragment_size(), kFragmentsToTry,
                                     [&](Range fragment) {
                                       consider(fragment.begin - 1);
                                       consider(fragment.end);
                                     });
  return best;
}

}  // namespace

std::optional<Relocation> Defragmenter::next(Time now) {
  if (now < paused_until_ || !is_untidy(blocks_, headroom_)) {
    return std::nullopt;
  }
  const auto best = best_tidying(blocks_, headroom_);
  if (!best || compactor_.claims(best->room, 0)) {
    paused_until_ = now + kPauseAfterFailing;
    return std::nullopt;
  }
  return best;
}

}  // namespace poolkv::owner
