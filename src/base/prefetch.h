#pragma once

#include <cstddef>

namespace poolkv {

// Has the misses on these cache lines overlap. The address need not be valid.
[[gnu::always_inline]] inline void prefetch_lines(const void* first, size_t count) {
  constexpr size_t kLineBytes = 64;
  for (size_t line = 0; line < count; ++line) {
    __builtin_prefetch(static_cast<const std::byte*>(first) + line * kLineBytes);
  }
}

}  // namespace poolkv
