#pragma once

#include <optional>

#include "owner/space/blocks.h"
#include "owner/space/reserve.h"

namespace poolkv::owner {

struct Relocation {
  SlotId slot{};
  Range room;  // The block goes to its low end.
};

// Whether so much of the pool lies empty, and so much of that in slivers, that moves would pay.
bool is_untidy(const Blocks& blocks, const Reserve& reserve);

// Looks for a block beside a sliver that would fit tightly into another room, so that its place and
// the sliver become one. Empty if no move gains enough.
std::optional<Relocation> best_tidying(const Blocks& blocks, const Reserve& reserve);

}  // namespace poolkv::owner
