#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/ids.h"

namespace poolkv::consensus {

struct Options {
  MasterId self{};
  uint64_t seed = 0;  // Must differ from that of every earlier run of this master.
  // A first guess at a number above those of all its earlier runs, such as the time of day. One
  // that is too low is raised as soon as another master says so.
  uint64_t run_number = 0;

  // The log on disk is kept to about this size, or half that of all snapshots if that is more.
  uint64_t disk_log_bytes = 64 * kMiB;
  // How much applied log each replica keeps in memory, for followers that fall behind.
  uint64_t memory_log_bytes = 2 * kMiB;

  // What the process has used so far, on all its threads. Work takes no time in a simulation.
  std::function<Duration()> cpu_time = [] { return Duration{}; };
};

}  // namespace poolkv::consensus
