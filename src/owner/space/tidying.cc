#include "owner/space/tidying.h"

#include "owner/space/trial.h"

namespace poolkv::owner {
namespace {

constexpr int kSliversToTry = 24;

bool can_be_moved(Standing standing) {
  return standing == Standing::kSaved || standing == Standing::kPinned ||
         standing == Standing::kFavoured;
}

}  // namespace

std::optional<Relocation> best_tidying(const Blocks& blocks, const Reserve& reserve) {
  const Layout& layout = blocks.layout();
  const auto waste = [&](uint64_t room) {
    return room < reserve.usual_size() / TRIAL(WASTE, 1.5) ? room : 0;
  };
  const auto waste_at = [&](uint64_t offset) {
    const auto room = layout.rooms().containing(offset);
    return room ? waste(room->size()) : 0;
  };

  std::optional<Relocation> best;
  double best_yield = TRIAL(YIELD, 0.1);  // Bytes won for each byte moved.
  const auto consider = [&](uint64_t offset) {
    const auto occupant = layout.first_in({offset, offset + 1});
    if (!occupant || !can_be_moved(blocks[occupant->slot].standing)) {
      return;
    }
    const Range from = occupant->range;
    const auto to = layout.rooms().best_fit(
        from.size(), [&](Range room) { return room.end != from.begin && room.begin != from.end; });
    if (!to || to->size() % reserve.large_size() < from.size()) {
      return;
    }
    const uint64_t beside = waste_at(from.begin - 1) + waste_at(from.end);
    const uint64_t before = beside + waste(to->size());
    const uint64_t after = waste(beside + from.size()) + waste(to->size() - from.size());
    const double yield = (1.0 * before - 1.0 * after) / static_cast<double>(from.size());
    if (yield > best_yield && !blocks.is_busy(occupant->slot)) {
      best = {occupant->slot, to->begin};
      best_yield = yield;
    }
  };
  layout.rooms().largest_below(reserve.usual_size() / TRIAL(WASTE, 1.5), kSliversToTry,
                               [&](Range sliver) {
                                 consider(sliver.begin - 1);
                                 consider(sliver.end);
                               });
  return best;
}

}  // namespace poolkv::owner
