// No thread that somebody waits for yields its core, or runs as a batch. Where every core is busy,
// either would cost it the rest of another thread's slice: see journal/busy-cores.md.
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

// For one of several threads that are woken together to copy bytes. It is confined to a few
// neighbouring cores, and the next to others. In a virtual machine, Linux would otherwise queue
// them on the cores that are awake, while most stay idle: see journal/waiting-for-cores.md.
void keep_apart();
// For a thread that one of those may have started.
void use_all_cores();

// Keeps the core for up to `longest`. False if that was in vain.
template <class Condition>
bool spin_until(Condition is_met, Duration longest) {
  if (longest <= 0s) {
    return false;
  }
  for (const Time until = Clock::now() + longest; Clock::now() < until;) {
    if (is_met()) {
      return true;
    }
  }
  return false;
}

}  // namespace poolkv
