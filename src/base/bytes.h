#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace poolkv {

using Bytes = std::vector<std::byte>;
using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

inline ByteSpan as_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

inline std::string_view as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Not std::ranges::copy, which GCC 12 turns into a loop over single bytes if they are const.
inline void copy_bytes(ByteSpan from, std::byte* to) {
  std::copy(from.begin(), from.end(), to);
}

// A range of an owner's pool. It means nothing on another machine, and never leaves this one.
struct Extent {
  uint64_t offset = 0;
  uint32_t size = 0;
};

}  // namespace poolkv
