// One host's part in a fan-out. The hosts keep in step through the store itself, so they may be
// processes on one machine or lie on many, with no clock in common.
#pragma once

#include <poolkv/result.h>

#include <functional>

#include "base/clock.h"
#include "bench/fanout/relay_trees.h"

namespace poolkv::bench {

// The same on every host.
struct Plan {
  std::string name;  // New for each run on a cluster: its keys start with it.
  uint32_t hosts = 0;
  uint32_t readers = 5000;  // In all.
  uint32_t rounds = 5;
  uint32_t blocks = 16;
  uint64_t block_bytes = 0;
  // If given, host 0 calls these just before the readers of each round start, and after they end.
  std::function<Result<>()> begin_fault;
  std::function<Result<>()> end_fault;
};

struct HostOutcome {
  std::vector<Duration> last_waits;  // For each round, that of its last reader.
  uint64_t short_restores = 0;
  uint64_t wrong_answers = 0;
  std::vector<Hop> hops;
};

// Host 0 writes each round's prefix, and gets every host's outcome. The others get none.
Result<std::vector<HostOutcome>> play_host(const Plan& plan, uint32_t host,
                                           const std::string& socket, const std::string& log_path);

}  // namespace poolkv::bench
