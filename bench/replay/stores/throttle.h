#pragma once

#include "bench/common/process.h"

namespace poolkv::bench {

// Lets a process run for 3 ms in every 100, as a container's CPU limit would, until the child ends.
// That may leave the process stopped.
Child throttle(pid_t process);

}  // namespace poolkv::bench
