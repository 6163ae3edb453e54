// Keys with the same tag lie in one shard. A tagged key is a plain key to every program: it only
// has an ending that was chosen, by trial, for its digest to fall there. See journal/tags.md.
#pragma once

#include "base/digest.h"

namespace poolkv {

inline constexpr size_t kLongestTagEnding = 12;

// `name`, and a printable ending. Different names never give the same key. Stored values are found
// by what this returns, so it may never change. It is the same however many `most_lanes` try
// endings at once.
std::string tagged_key(std::string_view name, std::string_view tag, const DigestSecret& secret,
                       uint16_t shards, size_t most_lanes = 8);

}  // namespace poolkv
