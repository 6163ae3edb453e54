#pragma once

#include <optional>

#include "owner/space/compaction/compactor.h"
#include "owner/space/eviction/headroom.h"

namespace poolkv::owner {

// The offset for a new block, within one of the rooms. Empty if none is open to it.
std::optional<uint64_t> choose_place(uint64_t size, BlockState state, const Blocks& blocks,
                                     const Headroom& headroom, const Compactor& compactor);

}  // namespace poolkv::owner
