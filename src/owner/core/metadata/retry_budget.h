#pragma once

#include <algorithm>

#include "base/clock.h"

namespace poolkv::owner {

// A token bucket for hedges and retries, which first attempts fill. Asking again helps when one
// server is slow. When all are, it is what keeps them so, and the bucket then runs dry and holds
// the extra load to a small share. gRPC throttles its retries in the same way.
class RetryBudget {
 public:
  struct Limits {
    int burst = 0;  // Retries that a full bucket pays for. It starts full.
    int attempts_per_retry = 0;
  };

  explicit RetryBudget(Limits limits)
      : price_(limits.attempts_per_retry), capacity_(limits.burst * price_) {}

  // What has been spent stays spent.
  void set_burst(int burst) {
    tokens_ = std::max(tokens_ + burst * price_ - capacity_, 0);
    capacity_ = burst * price_;
  }
  void on_first_attempt(size_t count = 1) {
    tokens_ = std::min(tokens_ + static_cast<int>(count), capacity_);
  }
  // For an owner with few first attempts, whose waiting calls would otherwise never be retried.
  void on_time(Time now) {
    const int64_t earned = (now - earned_until_) / kTimePerRetry;
    earned_until_ += earned * kTimePerRetry;
    tokens_ = static_cast<int>(std::min<int64_t>(tokens_ + earned * price_, capacity_));
  }
  bool allows_retry() const { return tokens_ >= price_; }
  // For a hedge on a mere suspicion, which must leave most of the bucket for a real failure.
  bool is_nearly_full() const { return tokens_ - price_ >= capacity_ - capacity_ / 5; }
  // Several attempts may fail at once that were each allowed a retry. They leave no debt.
  void on_retry() { tokens_ = std::max(tokens_ - price_, 0); }

 private:
  static constexpr Duration kTimePerRetry = 100ms;

  const int price_;
  int capacity_;
  int tokens_ = capacity_;
  Time earned_until_;
};

}  // namespace poolkv::owner
