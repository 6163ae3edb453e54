#pragma once

#include <vector>

#include "base/bytes.h"

namespace poolkv {

// For a buffer that is kept for its memory. There are thousands, and each would otherwise stay as
// large as the longest stall has ever made it.
template <class T>
void clear_for_reuse(std::vector<T>& buffer) {
  constexpr size_t kMostKeptBytes = 32 * kKiB;
  buffer.clear();
  if (buffer.capacity() * sizeof(T) > kMostKeptBytes) {
    buffer = std::vector<T>();
  }
}

}  // namespace poolkv
