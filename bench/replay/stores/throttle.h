#pragma once

#include <thread>

#include "bench/common/process.h"

namespace poolkv::bench {

// Too little for a master's work, and often enough that it is not deposed.
inline constexpr Duration kStarvingQuota = 3ms;
inline constexpr Duration kStutteringQuota = 70ms;

// Lets a process run for `quota` in every 100 ms, as a container's CPU limit would, until the
// thread is stopped. That may leave the process stopped. All that are throttled stop at the same
// moments.
std::jthread throttle(pid_t process, Duration quota);

}  // namespace poolkv::bench
