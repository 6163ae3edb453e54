#pragma once

#include "master/core/membership/roster.h"
#include "master/core/shard_leader/serving_leases.h"

namespace poolkv::master {

// Tells holders of reads. A chain's keys come in a row and mostly have the same holders, so such a
// run takes one message for each.
class TouchRuns {
 public:
  TouchRuns(const Roster& roster, ServingLeases& leases) : roster_(roster), leases_(leases) {}

  void add(const Digest& key, const protocol::Holders& holders, Incarnation reader) {
    for (size_t place = 0; place < holders.size() && holders[place] != Incarnation{}; ++place) {
      if (holders[place] == reader) {
        continue;
      }
      Run& run = runs_[place];
      if (run.holder != holders[place] || run.keys.size() == kLongestRun) {
        end(run);
        run.holder = holders[place];
      }
      run.keys.push_back(key);
    }
  }

  void flush() {
    for (Run& run : runs_) {
      end(run);
    }
  }

 private:
  static constexpr size_t kLongestRun = 64;

  struct Run {
    Incarnation holder{};
    std::vector<Digest> keys;
  };

  void end(Run& run) {
    if (run.keys.empty()) {
      return;
    }
    // An heir reclaims first what is being read.
    const Incarnation to =
        roster_.awaited->empty() ? run.holder : roster_.heir_of(run.holder).value_or(run.holder);
    if (run.keys.size() > 1) {
      leases_.send_lazily(to, protocol::Touches{run.keys});
    } else {
      for (const Digest& key : run.keys) {
        leases_.send_lazily(to, protocol::Touch{key});
      }
    }
    run.keys.clear();
  }

  const Roster& roster_;
  ServingLeases& leases_;
  std::array<Run, protocol::kMaxReplicas> runs_;  // By the holder's place in the records.
};

}  // namespace poolkv::master
