#pragma once

#include <cstddef>
#include <cstdint>

namespace poolkv {

inline constexpr size_t kCacheLineBytes = 64;

// Has the misses on these cache lines overlap. The address need not be valid.
[[gnu::always_inline]] inline void prefetch_lines(const void* first, size_t count) {
  for (size_t line = 0; line < count; ++line) {
    __builtin_prefetch(static_cast<const std::byte*>(first) + line * kCacheLineBytes);
  }
}

struct MemoryRange {
  const void* first = nullptr;
  size_t size = 0;
};

[[gnu::always_inline]] inline void prefetch(MemoryRange range) {
  const size_t offset = reinterpret_cast<uintptr_t>(range.first) % kCacheLineBytes;
  prefetch_lines(range.first, (offset + range.size + kCacheLineBytes - 1) / kCacheLineBytes);
}

}  // namespace poolkv
