#pragma once

#include "bench/workload/trace.h"

namespace poolkv::bench {

// What a store with this much memory in all, and this many copies of each value, is measured
// against.
constexpr uint64_t usable_capacity(uint64_t total_pool_bytes, uint32_t replicas) {
  return total_pool_bytes / 100 * 95 / replicas;
}

// The share of the bytes asked for after the warm-up that one LRU of `capacity` bytes would find,
// if it answered at once and wasted nothing. A restore's hits end at its first miss.
double ideal_lru_byte_hit_ratio(const Trace& trace, uint64_t capacity);
// The same for the requests of one period.
double ideal_lru_byte_hit_ratio(const Trace& trace, uint64_t capacity, Period period);

}  // namespace poolkv::bench
