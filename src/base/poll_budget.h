#pragma once

#include <algorithm>
#include <atomic>

#include "base/scheduling.h"

namespace poolkv {

// Lets a thread keep its core while an answer is due, which saves it the wake-up. However often
// that is, it takes no more than a small share of a core. Thread-safe.
//
// Whoever has to answer may be waiting for this very core, and then every poll is in vain and only
// delays the answer. So each such poll in a row costs twice as much as the last.
class PollBudget {
 public:
  // Longer than a lookup or a small pull takes, unless something is wrong.
  static constexpr Duration kLongestPoll = 300us;

  bool has_some(Time now) const {
    return paid_at_.load(std::memory_order_relaxed) <= now + kLongestDebt;
  }

  // Polls until `until` at the latest. False if that was in vain, or the budget is spent.
  template <class Condition>
  bool poll(Condition is_met, Time until) {
    const Time start = Clock::now();
    if (start >= until || !has_some(start)) {
      return false;
    }
    const bool was_met = spin_until(is_met, until - start);
    const Duration spent = std::min(Clock::now(), until) - start;
    const int misses = was_met ? 0 : misses_.load(std::memory_order_relaxed);
    misses_.store(was_met ? 0 : std::min(misses + 1, kMostDoublings), std::memory_order_relaxed);
    const Duration price = spent * (kPartsOfCore << misses);
    Time paid_at = paid_at_.load(std::memory_order_relaxed);
    while (!paid_at_.compare_exchange_weak(paid_at, std::max(paid_at, start) + price)) {
    }
    return was_met;
  }

 private:
  static constexpr int kPartsOfCore = 10;
  static constexpr int kMostDoublings = 8;        // It then tries again about once a second.
  static constexpr Duration kLongestDebt = 30ms;  // A burst of ten polls.

  std::atomic<Time> paid_at_{};  // When the polling so far will have been within its share.
  std::atomic<int> misses_ = 0;
};

}  // namespace poolkv
