// Steady restores of small blocks, and three floods of long chains that nobody reads. Each flood
// comes from half of the hosts, has another block size, and is twice what the store can hold.
#pragma once

#include "bench/workload/generate.h"

namespace poolkv::bench {

struct Flood {
  Duration begin{};
  Duration end{};
  uint32_t block_size = 0;
};

// The rates follow from the capacity: 8 owners of 2 GiB get 500 restores a second, and floods of
// 5 GB/s. The floods are the trace's only puts that are not pinned.
Trace generate_flood(const Recipe& recipe);
std::vector<Flood> floods_of(uint64_t seed);

Trace without_floods(Trace trace);
// One flood and the restores beside it, for pools that are large enough to take it all.
Trace one_flood(Trace trace, const Flood& flood);

}  // namespace poolkv::bench
