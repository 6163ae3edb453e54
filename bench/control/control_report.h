#pragma once

#include "bench/common/report.h"
#include "bench/control/echo.h"
#include "bench/control/tally.h"
#include "cli/local/cluster.h"

namespace poolkv::bench::control {

// What the masters of a cluster on this machine take up.
struct Footprint {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
};

Footprint footprint_of(const local::Cluster& cluster);

void report_calm(const Step& step, const Yardsticks& yardsticks, double seconds, Report& report);
void report_fault(const Tally& tally, Time began, Report& report);

}  // namespace poolkv::bench::control
