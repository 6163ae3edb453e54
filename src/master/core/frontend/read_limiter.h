#pragma once

#include <utility>

#include "base/clock.h"

namespace poolkv::master {

// Keeps a link thread's rounds of its sockets short. Renewals come in the same streams as reads, so
// a thread that is overloaded must go on reading them, and refuses reads instead.
class ReadLimiter {
 public:
  static constexpr size_t kMostInBurst = 65536;  // About a tenth of a lease's spare time.

  // Counts one read. False if it should be refused.
  bool admit() { return ++reads_ <= (is_overloaded_ ? kMostInOverload : kMostInBurst); }

  void end_round(Time now) {
    if (std::exchange(reads_, 0) <= kMostInOverload) {
      last_kept_up_ = now;
    }
    is_overloaded_ = now - last_kept_up_ > kLongestBurst;
  }

 private:
  static constexpr size_t kMostInOverload = 8192;
  // The requests that pile up during a failover are no overload.
  static constexpr Duration kLongestBurst = 300ms;

  size_t reads_ = 0;
  Time last_kept_up_;
  bool is_overloaded_ = false;
};

}  // namespace poolkv::master
