#pragma once

#include "base/clock.h"

namespace poolkv {

// For a thread whose work is brief, and that somebody always waits for.
inline constexpr Duration kBriefSlice = 200us;

// Asks for the calling thread, and those that it starts, to run in slices of this length. Where
// every core is busy, a thread that wakes then takes one from a thread with longer slices, and does
// not wait milliseconds for it. Its share of the cores stays the same, so this needs no privilege.
// Linux ignores it before 6.12.
void set_time_slice(Duration slice);

}  // namespace poolkv
