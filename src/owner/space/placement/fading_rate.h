#pragma once

#include <cmath>

#include "base/clock.h"

namespace poolkv::owner {

// Bytes a second, over the last two seconds or so.
class FadingRate {
 public:
  void add(uint64_t bytes, Time now) {
    rate_ = at(now) + static_cast<double>(bytes) / kMemorySeconds;
    added_at_ = now;
  }

  double at(Time now) const {
    return rate_ * std::exp(-in_seconds(now - added_at_) / kMemorySeconds);
  }

 private:
  static constexpr double kMemorySeconds = 2;

  double rate_ = 0;
  Time added_at_;
};

}  // namespace poolkv::owner
