// One replay from start to finish: a store, a workload, and the report.
#pragma once

#include "bench/common/command.h"
#include "bench/replay/seat.h"

namespace poolkv::bench {

struct Experiment {
  // The flags that `replay` and `sweep` share.
  void declare(Flags& flags);
  Result<Report> run(const std::string& store_name, double load) const;

  std::string workload;
  std::string trace_path;
  uint64_t block_size = kMiB;
  uint32_t shrink = 1;
  double seconds = 0;
  uint64_t requests = 0;
  uint64_t seed = 1;
  std::vector<std::string> faults;
  uint32_t workers = 0;
  uint32_t busy_hosts = 0;
  uint32_t threads = 4;
  std::string dir;
  std::string server_flags;
  StoreOptions store_options;
  Seat seat;
};

inline const std::vector<std::string> kStoreNames{"poolkv", "redis", "mooncake"};

}  // namespace poolkv::bench
