#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "base/bytes.h"

namespace poolkv {

// Reads a byte of each page. That maps it, or raises SIGBUS if it is poisoned.
inline void touch_pages(ByteSpan bytes) {
  constexpr size_t kSmallestPage = 4 * kKiB;
  while (!bytes.empty()) {
    [[maybe_unused]] const std::byte touched =
        *static_cast<const volatile std::byte*>(bytes.data());
    const size_t rest = kSmallestPage - reinterpret_cast<uintptr_t>(bytes.data()) % kSmallestPage;
    bytes = bytes.subspan(std::min(bytes.size(), rest));
  }
}

inline constexpr size_t kHugePageBytes = 2 * kMiB;

// For memory that is yet to be touched. It covers only the huge pages that lie wholly within.
inline void prefer_huge_pages(void* begin, size_t bytes) {
  if (std::align(kHugePageBytes, kHugePageBytes, begin, bytes) != nullptr) {
    madvise(begin, bytes - bytes % kHugePageBytes, MADV_HUGEPAGE);
  }
}

// For so many reserved items that are about to be filled in, since a fault for each small page
// would take longer than that.
template <class T>
void prefer_huge_pages(std::vector<T>& items, size_t count) {
  prefer_huge_pages(items.data(), count * sizeof(T));
}

}  // namespace poolkv
