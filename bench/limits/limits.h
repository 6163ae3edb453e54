// What this machine can do for each step of a restore or a save, with no store around it. Each
// figure is measured for `length`.
#pragma once

#include "bench/common/report.h"

namespace poolkv::bench {

// Copies and checksums of memory that is in no cache, on one thread and on many.
Report measure_memory(Duration length);
// A thread wakes another that sleeps.
Report measure_wake_ups(Duration length);
// A lookup's request and answer on loopback, with both ends polling.
Result<Report> measure_polled_round_trips(Duration length);

// Records what `once` returns, again and again. The first few warm up, and are left out.
Histogram sample_for(Duration length, const auto& once) {
  constexpr int kUntimed = 3;
  for (int round = 0; round < kUntimed; ++round) {
    once();
  }
  Histogram samples;
  for (const Time end = Clock::now() + length; samples.count() == 0 || Clock::now() < end;) {
    samples.record(once());
  }
  return samples;
}

inline double median_gb_per_second(uint64_t bytes, const Histogram& times) {
  return ratio(bytes, times.percentile_us(0.5)) / 1e3;
}

}  // namespace poolkv::bench
