#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace poolkv::transfer {

// So that a chunk stays in the core's own cache from one pass over it to the next.
inline constexpr size_t kMaxSealedChunkBytes = 256 * kKiB;

// Room for a sealed chunk, with its header and its tag. A link has one only amid a chunk. Between
// chunks it stays with the thread, so thousands of links share a few, and those are in the cache.
class ChunkBuffer {
 public:
  static constexpr size_t kBytes = kMaxSealedChunkBytes + 4 * kKiB;

  MutableByteSpan bytes();  // Takes the memory, unless it has it.
  void release();

 private:
  struct alignas(4 * kKiB) Memory {
    std::array<std::byte, kBytes> bytes;
  };

  static std::vector<std::unique_ptr<Memory>>& spares();

  std::unique_ptr<Memory> memory_;
};

}  // namespace poolkv::transfer
