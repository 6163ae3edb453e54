// Only its group's leader can bring a replica up to date. So one that has restarted, is new, or has
// missed a change of members would lag for as long as its link to that leader is down, and the
// group be a voter short. It tells every master that it hears from, and the voters pass that on
// with their promises. The leader then lends the group to one that is in touch with the lagging
// replica.
//
// Likewise only the root's leader can take in a successor, or a former host that is stranded. So
// those count as lagging in the root, though they are no members.
#pragma once

#include <map>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace poolkv::consensus {

// Links come up one by one when a master starts, and that must move no group.
inline constexpr Duration kMissedLaggingReplicaFor = 3s;

// The masters that lag in one group, and that this one hears and is heard by.
class LaggingReplicas {
 public:
  void on_heard(MasterId master, Time now) { until_[master] = now + kRemembered; }

  std::vector<MasterId> in_touch(Time now) const {
    std::vector<MasterId> masters;
    for (const auto& [master, until] : until_) {
      if (now < until) {
        masters.push_back(master);
      }
    }
    return masters;
  }

 private:
  static constexpr Duration kRemembered = 1500ms;  // They speak twice a second.

  std::map<MasterId, Time> until_;
};

}  // namespace poolkv::consensus
