#pragma once

#include "bench/common/report.h"
#include "bench/replay/director.h"

namespace poolkv::bench {

// Of the ideal LRU that the store is measured against, which has its memory and disks together.
uint64_t capacity_of(StoreShape shape);

// Adds every figure that bench/README.md lists to the report. A pinned value that is not found
// is a wrong answer only if the store `keeps_pins` and the trace ended fewer than R owners.
void add_figures(const Trace& trace, const Recording& recording, StoreShape shape, bool keeps_pins,
                 Report& report);

}  // namespace poolkv::bench
