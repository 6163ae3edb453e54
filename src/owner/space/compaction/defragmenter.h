#pragma once

#include <optional>

#include "owner/space/allocator/blocks.h"
#include "owner/space/compaction/compactor.h"
#include "owner/space/eviction/headroom.h"

namespace poolkv::owner {

struct Relocation {
  SlotId slot{};
  Range room;  // The block goes to its low end.
};

// Wins fragments back. A block beside one moves to a room that it fits tightly, so that its place
// and the fragment become one.
class Defragmenter {
 public:
  Defragmenter(const Blocks& blocks, const Headroom& headroom, const Compactor& compactor)
      : blocks_(blocks), headroom_(headroom), compactor_(compactor) {}

  // Empty if the pool is tidy enough, or no move gains enough.
  std::optional<Relocation> next(Time now);

 private:
  const Blocks& blocks_;
  const Headroom& headroom_;
  const Compactor& compactor_;
  Time paused_until_;
};

}  // namespace poolkv::owner
