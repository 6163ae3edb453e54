// Works out an owner's backlog (protocol/backlog.h) from how long its transfers have taken.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/ids.h"

namespace poolkv::transfer {

// For one direction. Each of the latest peers has one vote, since a transfer is as slow as its
// slower end. Thread-safe.
class BacklogMeter {
 public:
  static constexpr uint64_t kLeastBytes = 128 * kKiB;  // Fewer say nothing of a link's rate.
  // An owner that all avoid is tried again after this, unless its own saves show it to be slow.
  static constexpr Duration kMemory = 10s;

  void note(Incarnation peer, uint64_t bytes, Duration took, Time now);
  void forget_old(Time now);
  Duration backlog() const { return backlog_.load(std::memory_order_relaxed); }

 private:
  struct Vote {
    Incarnation peer{};
    Time when;
    // Sums in which each transfer counts half as much as the next.
    double bytes = 0;
    double seconds = 0;
  };

  void count_votes();

  std::mutex mutex_;
  std::deque<Vote> votes_;  // Oldest first.
  std::atomic<Duration> backlog_{};
};

}  // namespace poolkv::transfer
