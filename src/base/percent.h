#pragma once

#include <cstdint>

namespace poolkv {

using Percent = uint8_t;
inline constexpr Percent kAll = 100;

// Rounded up, and at most all.
constexpr Percent percent_of(uint64_t part, uint64_t whole) {
  return part >= whole ? kAll : static_cast<Percent>((kAll * part + whole - 1) / whole);
}

}  // namespace poolkv
