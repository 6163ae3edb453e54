#pragma once

#include <optional>

#include "owner/space/blocks.h"
#include "owner/space/reserve.h"

namespace poolkv::owner {

struct Relocation {
  SlotId slot{};
  uint64_t to = 0;  // Where a room begins.
};

// Wins back slivers, the rooms too small to be of use. It looks for a block beside one that would
// fit tightly into another room, so that its place and the sliver become one. Empty if no move
// gains enough to pay for itself.
std::optional<Relocation> best_tidying(const Blocks& blocks, const Reserve& reserve);

}  // namespace poolkv::owner
