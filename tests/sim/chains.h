#pragma once

#include <map>

#include "master/core/shard_state/shard_state.h"
#include "sim/world.h"

namespace poolkv::sim {

// Counts what befalls single blocks while others that were committed in their run live on. It
// judges nothing, and shows that the seeds reach those cases.
class RunFates {
 public:
  explicit RunFates(Tally& tally) : tally_(tally) {}

  // Before each command of the log, and then after each of the single ones that it stands for.
  void begin(const master::ShardCommand& command);
  void on_applied(const master::ShardCommand& single, const master::Effect& effect);
  void on_founding() { run_of_.clear(); }

 private:
  using Run = std::shared_ptr<size_t>;  // How many of its blocks live.

  void count_if_in_run(WriteId value, uint64_t& count) const;

  Tally& tally_;
  Run current_;  // Null unless a run of puts is being applied.
  bool is_evicting_run_ = false;
  std::map<WriteId, Run> run_of_;
};

}  // namespace poolkv::sim
