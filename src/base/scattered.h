#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <random>
#include <ranges>

namespace poolkv {

// Every index below `count` once, in an order that `seed` decides. It goes in random strides, since
// neighbours in a list of owners have started together, and are alike in their zone and their room.
inline auto scattered(size_t count, uint64_t seed) {
  std::minstd_rand draw(seed);
  const size_t first = draw() % std::max<size_t>(count, 1);
  size_t stride = 1;
  do {
    stride = count > 1 ? draw() % count : 1;
  } while (std::gcd(stride, count) != 1);
  return std::views::iota(size_t{0}, count) |
         std::views::transform([=](size_t step) { return (first + step * stride) % count; });
}

}  // namespace poolkv
