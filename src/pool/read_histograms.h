// How long a worker's reads took. Only the worker sees a read from end to end, so it counts them
// itself, in memory that its owner adds up when it is asked for its metrics.
#pragma once

#include <algorithm>
#include <atomic>

#include "protocol/read_times.h"

namespace poolkv::pool {

// From one wake-up to a failover.
inline constexpr std::array<Duration, 14> kWaitBounds = {
    25us, 50us, 100us, 250us, 500us, 1ms, 2500us, 5ms, 10ms, 25ms, 50ms, 100ms, 250ms, 1s};

struct WaitHistogram {
  void record(Duration wait) {
    const size_t bucket = std::ranges::lower_bound(kWaitBounds, wait) - kWaitBounds.begin();
    counts[bucket].fetch_add(1, std::memory_order_relaxed);
    nanoseconds.fetch_add(wait / 1ns, std::memory_order_relaxed);
  }

  void add(const WaitHistogram& other) {
    for (size_t bucket = 0; bucket < counts.size(); ++bucket) {
      counts[bucket] += other.counts[bucket];
    }
    nanoseconds += other.nanoseconds;
  }

  std::array<std::atomic<uint64_t>, kWaitBounds.size() + 1> counts;  // The last has no bound.
  std::atomic<uint64_t> nanoseconds;
};

struct ReadHistograms {
  void record(Duration wait, const protocol::ReadTimes& times) {
    waits.record(wait);
    for (size_t phase = 0; phase < phases.size(); ++phase) {
      phases[phase].record(times.*protocol::kReadPhases[phase].time);
    }
  }

  void add(const ReadHistograms& other) {
    waits.add(other.waits);
    for (size_t phase = 0; phase < phases.size(); ++phase) {
      phases[phase].add(other.phases[phase]);
    }
  }

  WaitHistogram waits;
  std::array<WaitHistogram, protocol::kReadPhases.size()> phases;
};

}  // namespace poolkv::pool
