#pragma once

#include "transfer/seal/recycled_buffer.h"

namespace poolkv::transfer {

// So that a chunk stays in the core's own cache from one pass over it to the next.
inline constexpr size_t kMaxSealedChunkBytes = 256 * kKiB;

// Room for a sealed chunk, with its header and its tag. A link has one only amid a chunk.
using ChunkBuffer = RecycledBuffer<kMaxSealedChunkBytes + 4 * kKiB>;

}  // namespace poolkv::transfer
