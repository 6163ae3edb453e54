#pragma once

#include <poolkv/result.h>

#include <atomic>
#include <cmath>
#include <functional>
#include <mutex>
#include <thread>

#include "base/random.h"
#include "base/system.h"
#include "bench/common/histogram.h"

namespace poolkv::bench {

// Makes calls at random times, whether or not the earlier ones have returned.
class OpenLoop {
 public:
  // Takes its number, and returns its wait.
  using Call = std::function<Result<Duration>(size_t)>;

  void run(size_t calls, double per_second, const Call& call) {
    Random random(entropy());
    std::vector<Time> due(calls);
    Time last = Clock::now() + 10ms;
    for (Time& time : due) {
      time = last += duration_cast<Duration>(-std::log(1 - random.fraction()) / per_second * 1s);
    }
    std::atomic<size_t> next = 0;
    std::vector<std::jthread> threads;
    while (threads.size() < kCallingThreads) {
      threads.emplace_back([&] {
        for (size_t number = next++; number < calls; number = next++) {
          const Duration for_a_thread = std::max(Clock::now() - due[number], Duration{});
          std::this_thread::sleep_for(due[number] - Clock::now());
          record(for_a_thread, call(number));
        }
      });
    }
  }

  const Histogram& waits() const { return waits_; }
  uint64_t failures() const { return failures_; }

 private:
  static constexpr size_t kCallingThreads = 16;

  void record(Duration for_a_thread, const Result<Duration>& wait) {
    const std::lock_guard lock(mutex_);
    if (wait) {
      waits_.record(for_a_thread + *wait);
    } else {
      ++failures_;
    }
  }

  std::mutex mutex_;
  Histogram waits_;
  uint64_t failures_ = 0;
};

}  // namespace poolkv::bench
