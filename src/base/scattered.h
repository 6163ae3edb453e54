#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <ranges>

namespace poolkv {

// Every index below `count` once, in an order that `seed` decides. It goes in random strides, since
// neighbours in a list of owners have started together, and are alike in their zone and their room.
inline auto scattered(size_t count, uint64_t seed) {
  const size_t first = seed % std::max<size_t>(count, 1);
  size_t stride = (seed >> 32) % std::max<size_t>(count, 1);
  while (std::gcd(stride, count) != 1) {
    ++stride;
  }
  return std::views::iota(size_t{0}, count) |
         std::views::transform([=](size_t step) { return (first + step * stride) % count; });
}

}  // namespace poolkv
