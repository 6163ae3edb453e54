// One replay from start to finish: a store, a workload, and the report.
#pragma once

#include "bench/common/command.h"
#include "bench/replay/seat.h"
#include "bench/workload/workloads.h"

namespace poolkv::bench {

struct Experiment {
  // The flags that `replay` and `sweep` share.
  void declare(Flags& flags);
  Result<Report> run(const std::string& store_name, double load) const;
  // The load at which the workload names this many bytes a second.
  Result<double> load_for(double bytes_per_second) const;

  std::string workload;
  std::string trace_path;
  uint64_t block_size = kMiB;
  Variation variation;
  uint32_t shrink = 1;
  double burst = 1;
  double seconds = 0;
  uint64_t requests = 0;
  uint64_t seed = 1;
  std::vector<std::string> faults;
  std::string lookups = "with-faults";
  // Spares the workers a quarter of a microsecond for each key. Off, since a chain then asks every
  // master. Turn it on to measure programs that do not call `chain_keys`. See journal/tags.md.
  bool plain_keys = false;
  uint32_t workers = 0;
  uint32_t busy_hosts = 0;
  uint32_t threads = 4;
  std::string dir;
  std::string records_path;
  std::string server_flags;
  StoreOptions store_options;
  Seat seat;
};

std::vector<std::string> store_names();

}  // namespace poolkv::bench
