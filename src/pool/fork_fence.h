// Keeps shared memory from a forked child, which holds no leases and would see it recycled.
//
// The child still inherits pointers into it. Were the addresses simply free there, its next mapping
// would take them, most likely the pool again, and the pointers would quietly read or write other
// values. So in the child the range is taken for good, and any access to it faults.
#pragma once

#include <mutex>

#include "base/bytes.h"

namespace poolkv::pool {

void add_fork_fence(MutableByteSpan mapping);
void remove_fork_fence(MutableByteSpan mapping);  // Before it is unmapped.

// Makes a fork wait while shared memory is open or mapped but not yet fenced, since a child would
// keep it for life. Its holder must wait for nothing.
[[nodiscard]] std::unique_lock<std::mutex> hold_off_forks();

}  // namespace poolkv::pool
