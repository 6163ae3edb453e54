#pragma once

#include <optional>

#include "owner/space/clearing.h"
#include "owner/space/reserve.h"

namespace poolkv::owner {

// The offset for a new block, within one of the rooms. Empty if none is open to it.
std::optional<uint64_t> choose_place(uint64_t size, Tenure tenure, const Blocks& blocks,
                                     const Reserve& reserve, const Clearing& clearing);

}  // namespace poolkv::owner
