#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"
#include "protocol/fleet.h"
#include "protocol/value.h"

namespace poolkv::owner {

// Values that are alike in all that is known of them, and so as likely to be read.
using ReuseClass = uint8_t;

// A value that has been wanted before is known by how often. A new one has only its chain to go by.
ReuseClass class_of(uint8_t uses, protocol::ChainPosition position);

// Learns how much more often each kind is read than the average value of the same age. Comparing at
// the same age keeps the verdict from feeding on itself: a kind does not look better for being kept
// longer. This is a proportional hazards model, fitted one step at a time.
class ReuseLearner {
 public:
  ReuseLearner() { weights_.fill(1); }

  // `age` is the time since the value was last used.
  void note_read(ReuseClass kind, Duration age) { cells_[kind][bucket_of(age)].reads += 1; }
  // For values picked without regard to their kind or age.
  void note_seen(ReuseClass kind, Duration age) { cells_[kind][bucket_of(age)].seen += 1; }

  // Updates the weights, and lets the evidence so far fade a little.
  void fit();
  const protocol::ReuseWeights& weights() const { return weights_; }

 private:
  static constexpr size_t kAges = 64;

  struct Cell {
    double reads = 0;
    double seen = 0;
  };

  static size_t bucket_of(Duration age);
  size_t first_age_that_counts() const;
  double average_read_rate(size_t age) const;

  std::array<std::array<Cell, kAges>, protocol::kReuseClasses> cells_{};
  protocol::ReuseWeights weights_;
};

}  // namespace poolkv::owner
