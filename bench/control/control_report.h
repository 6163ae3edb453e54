#pragma once

#include "admin/status.h"
#include "bench/common/report.h"
#include "bench/control/echo.h"
#include "bench/control/tally.h"

namespace poolkv::bench::control {

void report_calm(const Step& step, const Yardsticks& yardsticks, double seconds, Report& report);
// From the first load to the end of the last, with the pauses in measuring.
void report_mirrors(const admin::FleetStatus& status, Report& report);
void report_totals(const Tally& tally, Report& report);
void report_fault(const Tally& tally, Time began, Report& report);

}  // namespace poolkv::bench::control
