#include "owner/space/allocator/fitting.h"

#include <algorithm>

namespace poolkv::owner {
namespace {

constexpr int kSparesToTry = 8;

}  // namespace

std::optional<uint64_t> choose_place(uint64_t size, BlockState state, const Blocks& blocks,
                                     const Headroom& headroom, const Compactor& compactor) {
  const Layout& layout = blocks.layout();
  const auto is_open = [&](Range room) { return !compactor.claims(room, size); };
  // A cached block leaves a room as large as it was, so it may as well spare the other cached ones.
  // A block that stays takes the tightest room, unless there is plenty of empty space.
  if (state == BlockState::kCached || layout.holes().bytes() > 2 * headroom.bytes()) {
    if (const auto hole = layout.holes().best_fit(size, is_open)) {
      return hole->begin;
    }
  }
  if (state == BlockState::kCached) {
    auto spare = blocks.oldest(Standing::kSpare);
    for (int tries = 0; spare && tries < kSparesToTry; ++tries) {
      const uint64_t offset = blocks[*spare].offset;
      const Range room = *layout.free_ranges().containing(offset);
      if (room.size() >= size && is_open(room)) {
        const auto hole_below = layout.holes().containing(offset - 1);
        const uint64_t begin = hole_below ? hole_below->begin : offset;
        return std::clamp(begin, room.begin, room.end - size);
      }
      spare = blocks.next_oldest(*spare);
    }
  }
  const auto room = layout.free_ranges().best_fit(size, is_open);
  return room ? std::optional(room->begin) : std::nullopt;
}

}  // namespace poolkv::owner
