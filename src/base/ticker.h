#pragma once

#include "base/clock.h"

namespace poolkv {

// Paces a periodic task that is offered a turn more often than it needs one.
class Ticker {
 public:
  explicit Ticker(Duration interval) : interval_(interval) {}

  bool due(Time now) {
    if (now < next_) {
      return false;
    }
    next_ = now + interval_;
    return true;
  }

  Time next() const { return next_; }

 private:
  Duration interval_;
  Time next_;
};

}  // namespace poolkv
