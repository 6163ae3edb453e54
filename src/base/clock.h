#pragma once

#include <chrono>

namespace poolkv {

using namespace std::chrono_literals;

// CLOCK_BOOTTIME, which goes on counting while a process is stopped or the machine is suspended.
// Only the daemons' outer shells and the client read it: the cores are told the time.
struct Clock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<Clock>;
  static constexpr bool is_steady = true;

  static time_point now();
};

using Time = Clock::time_point;
using Duration = Clock::duration;

// What this process has used so far, on all its threads.
Duration process_cpu_time();

// How long to wait until `span` has surely passed on another machine. Clocks are trusted to run
// within 5% of each other's rate, and for nothing else.
constexpr Duration with_drift(Duration span) {
  return span + span / 16;
}

constexpr double in_seconds(Duration span) {
  return std::chrono::duration<double>(span).count();
}

}  // namespace poolkv
