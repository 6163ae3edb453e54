#pragma once

#include <cstdint>
#include <random>

namespace poolkv {

// Seeded randomness. Unlike the standard distributions, it draws the same on every platform.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint64_t below(uint64_t bound) { return next() % bound; }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // In [0, 1).

 private:
  std::mt19937_64 engine_;
};

}  // namespace poolkv
