// Runs one trace against one store: starts the workers, carries out the faults, and takes the
// measurements that no single request can.
#pragma once

#include <map>

#include "bench/common/cpu.h"
#include "bench/common/process.h"
#include "bench/replay/outcome.h"
#include "bench/replay/store.h"

namespace poolkv::bench {

struct InflictedFault {
  Fault fault;  // Due when it was carried out.
  std::string node;
  std::optional<uint32_t> host;  // Whose workers it hit directly.
  std::string error;             // Empty unless it could not be carried out.
};

// Everything but `outcomes` and `faults` leaves out the warm-up.
struct Recording {
  SharedArray<Outcome> outcomes;
  std::vector<InflictedFault> faults;
  Duration timed{};
  CpuUse cpu;
  std::map<std::string, double> cpu_seconds_by_kind;
  Fill mean_fill;  // With the traffic between its first sample and its last.
  Time start;
  uint64_t cold_buffers = 0;  // Calls that had to touch fresh memory of the worker's.
};

// The trace must fit the layout. Without a `start`, it begins once the workers have connected.
Result<Recording> direct(const Trace& trace, Store& store, Layout layout, uint32_t threads,
                         const std::string& title, std::optional<Time> start = {});

}  // namespace poolkv::bench
