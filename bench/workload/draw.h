// The distributions that workloads are drawn from.
#pragma once

#include <cmath>
#include <numbers>

#include "base/random.h"

namespace poolkv::bench {

inline double exponential(Random& random) {
  return -std::log(1 - random.fraction());
}

inline double normal(Random& random) {
  const double radius = std::sqrt(2 * exponential(random));
  return radius * std::cos(2 * std::numbers::pi * random.fraction());
}

// Its median is one, and `spread` is the standard deviation of its logarithm.
inline double log_normal(double spread, Random& random) {
  return std::exp(spread * normal(random));
}

inline double uniform(double least, double most, Random& random) {
  return least + (most - least) * random.fraction();
}

// Each doubling is as likely as any other.
inline double log_uniform(double least, double most, Random& random) {
  return least * std::pow(most / least, random.fraction());
}

inline bool happens(double chance, Random& random) {
  return random.fraction() < chance;
}

}  // namespace poolkv::bench
