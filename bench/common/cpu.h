#pragma once

#include <sys/types.h>

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/system.h"

namespace poolkv::bench {

struct CpuUse {
  double process_seconds = 0;    // Of the watched processes, in user and kernel mode.
  double interrupt_seconds = 0;  // On the cores that we may run on. Loopback TCP is received here.
  double machine_seconds = 0;    // Everything on those cores, strangers included.
  double stolen_seconds = 0;  // They had work, but the virtual machine's host ran something else.

  // On a shared machine, interrupts are ours in proportion to our part of the other work.
  double own_interrupt_seconds() const;
  // Errs on the high side: some kernels charge an interrupt to the process under it as well.
  double core_seconds() const { return process_seconds + own_interrupt_seconds(); }
};

// Counts CPU time from its construction.
class CpuMeter {
 public:
  explicit CpuMeter(const std::vector<pid_t>& processes);

  // Counts a process from its birth, unless it is watched already.
  void watch(pid_t process);
  // A process that has ended keeps its last reading, so read now and then if some may.
  CpuUse read();
  double seconds_of(pid_t process);

 private:
  struct Readings {
    double first = 0;
    double last = 0;
  };

  std::map<pid_t, Readings> processes_;
  CpuUse machine_at_start_;
};

struct ThreadTime {
  pid_t id = 0;
  std::string name;
  Duration used{};
  Duration waited{};  // For a core.
};

// Empty if the process is gone.
std::vector<ThreadTime> thread_times(pid_t process);

// Those that this thread may run on.
std::vector<unsigned> list_cores();
// Keeps it on these cores, with the threads and processes that it starts.
void confine_this_thread(std::span<const unsigned> cores);
void confine_thread(pid_t thread, std::span<const unsigned> cores);
// The same for all threads of a process that runs.
void confine_process(pid_t process, std::span<const unsigned> cores);

}  // namespace poolkv::bench
