#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace poolkv {

// Reads a byte of each page. That maps it, or raises SIGBUS if it is poisoned.
inline void touch_pages(ByteSpan bytes, size_t page_bytes = 4 * kKiB) {
  while (!bytes.empty()) {
    [[maybe_unused]] const std::byte touched =
        *static_cast<const volatile std::byte*>(bytes.data());
    const size_t rest = page_bytes - reinterpret_cast<uintptr_t>(bytes.data()) % page_bytes;
    bytes = bytes.subspan(std::min(bytes.size(), rest));
  }
}

}  // namespace poolkv
