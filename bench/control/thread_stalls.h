#pragma once

#include <poolkv/result.h>
#include <sys/types.h>

#include "base/clock.h"

namespace poolkv::bench::control {

// Until `end`, stops one busy thread of that process after another, each for up to `longest`, as a
// virtual machine's host may. One is stopped for a fifth of the time. Returns how many it stopped.
Result<uint64_t> stall_threads(pid_t process, Duration longest, Time end);

}  // namespace poolkv::bench::control
