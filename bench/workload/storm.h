// The eviction storm: puts of new blocks, through every state that a pool can be in.
#pragma once

#include <string>

#include "bench/workload/trace.h"

namespace poolkv::bench {

struct StormPhase {
  std::string name;
  Duration begin{};
  Duration end{};
};

struct Storm {
  Trace trace;
  std::vector<StormPhase> phases;
};

// `capacity` is the bytes of distinct values that the store can hold. One put in four is read back
// on another host.
Storm generate_storm(Layout layout, uint64_t capacity, double bytes_per_second, uint64_t seed);

// Puts that are all due at once and leave the pools short of full, to find the highest rate.
Trace generate_sprint(Layout layout, uint64_t capacity, uint64_t seed);

}  // namespace poolkv::bench
