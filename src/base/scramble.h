#pragma once

#include <cstdint>

namespace poolkv {

// Scatters the bits of a number, one to one. This is SplitMix64's finaliser, and never changes.
constexpr uint64_t scramble(uint64_t number) {
  number = (number ^ (number >> 30)) * 0xbf58476d1ce4e5b9;
  number = (number ^ (number >> 27)) * 0x94d049bb133111eb;
  return number ^ (number >> 31);
}

}  // namespace poolkv
