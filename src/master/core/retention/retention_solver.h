#pragma once

#include <span>

#include "master/core/retention/reuse_evidence.h"

namespace poolkv::master {

// Divides the memory among the classes so that it gives the most hits. Memory is rented out by the
// second, each class is kept for as long as gives it the most hits beyond its rent, and the rent is
// the one at which they just fill the memory.
class RetentionSolver {
 public:
  RetentionSolver(std::span<const Forecast> forecasts, double memory_bytes);

  // How long LRU would keep a value: the one retention for all classes that fills the memory.
  double lifetime_seconds() const { return lifetime_seconds_; }
  // In lifetimes.
  double retention(const Forecast& forecast) const { return choose(forecast).retention; }

 private:
  struct Choice {
    double retention = 0;
    double seconds_held = 0;
  };

  Choice choose(const Forecast& forecast) const;

  double lifetime_seconds_;
  size_t lifetime_bucket_;
  std::vector<double> options_;  // For each age bucket, the logarithm of its end in lifetimes.
  double rent_ = 0;              // In hits a second.
};

}  // namespace poolkv::master
