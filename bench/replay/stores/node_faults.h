#pragma once

#include <map>
#include <set>
#include <thread>

#include "bench/common/process.h"
#include "bench/replay/store.h"
#include "bench/replay/victims.h"
#include "cli/local/process.h"

namespace poolkv::bench {

// Carries out a trace's faults on the masters and owners of a cluster on this machine.
class NodeFaults {
 public:
  // A restarted node lives for `lifetime`, and its new pid goes into cluster.json.
  NodeFaults(local::Cluster& cluster, local::Lifetime lifetime)
      : cluster_(cluster), lifetime_(lifetime) {}

  Result<Victim> inflict(const Fault& fault);
  // Extends the isolations to sockets that a restarted node has opened since.
  void sustain();
  // Resumes and heals. What was killed stays so.
  void end();

 private:
  Result<size_t> find_master(Role role) const;
  Result<> apply(Mishap what, local::Node& node);
  Result<> restart(local::Node& node, bool empty);
  Result<> apply_isolations();

  local::Cluster& cluster_;
  local::Lifetime lifetime_;
  std::map<Role, Victims> victims_;
  std::set<std::string> killed_;  // By name.
  std::set<std::string> paused_;
  std::set<std::string> isolated_;
  std::map<std::string, std::jthread> throttles_;  // Those nodes count as paused.
};

}  // namespace poolkv::bench
