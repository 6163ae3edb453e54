#pragma once

#include <map>
#include <set>

#include "admin/status.h"
#include "bench/common/cpu.h"
#include "bench/common/scratch_cluster.h"

namespace poolkv::bench::control {

// The masters, and the real owners, that the benchmark starts on its own machine.
class Masters {
 public:
  struct Footprint {
    uint64_t memory_bytes = 0;
    uint64_t disk_bytes = 0;
  };

  static Result<Masters> start(local::LaunchOptions options, std::vector<unsigned> cores);

  local::Cluster& cluster() { return cluster_; }
  Footprint footprint() const;
  std::map<pid_t, ThreadTime> threads() const;
  std::vector<pid_t> real_owners() const;

  // An error if one has stopped by itself, as it does at a broken invariant.
  Result<> check_running() const;

  Result<admin::FleetStatus> status() const;
  // The names of those that lead most. They must be a minority.
  Result<std::vector<std::string>> busiest(size_t count) const;
  void kill(const std::vector<std::string>& names);
  Result<> restart();  // Kills all of them, and returns once every shard is led again.
  // As an operator would: starts a master on an empty disk for each that is lost, adds it, and
  // removes the lost one. Returns once every shard has moved.
  Result<> replace(const std::vector<std::string>& lost);

 private:
  Result<> add_one(local::PortPicker& ports);

  local::LaunchOptions options_;
  std::vector<unsigned> cores_;
  std::unique_ptr<ScratchCluster> scratch_;
  local::Cluster cluster_;
  std::set<std::string> killed_;
};

}  // namespace poolkv::bench::control
