#pragma once

#include <optional>

#include "owner/space/blocks.h"
#include "owner/space/clearing.h"
#include "owner/space/reserve.h"

namespace poolkv::owner {

struct Relocation {
  SlotId slot{};
  Range room;  // The block goes to its low end.
};

// Wins slivers back. A block beside one moves to a room that it fits tightly, so that its place and
// the sliver become one.
class Tidying {
 public:
  Tidying(const Blocks& blocks, const Reserve& reserve, const Clearing& clearing)
      : blocks_(blocks), reserve_(reserve), clearing_(clearing) {}

  // Empty if the pool is tidy enough, or no move gains enough.
  std::optional<Relocation> next(Time now);

 private:
  const Blocks& blocks_;
  const Reserve& reserve_;
  const Clearing& clearing_;
  Time paused_until_;
};

}  // namespace poolkv::owner
