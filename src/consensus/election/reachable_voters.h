// A leader sees only its own links, and a transfer target that fails to be elected has deposed it
// all the same. So each replica finds out whether it could be elected, and could commit. It tells
// its descent to every master, in rounds, and those that can vote and write say that they back it.
#pragma once

#include <map>

#include "consensus/raft/quorum.h"

namespace poolkv::consensus {

// It counts in rounds and not in time, since a master that is run late also asks more seldom.
class ReachableVoters {
 public:
  void on_heard(MasterId master, uint64_t round) { until_[master] = round + kRoundsRemembered; }

  bool make_quorum_with(MasterId self, const std::vector<MasterId>& voters, uint64_t round) const {
    return has_quorum(voters, [&](MasterId voter) {
      const auto found = until_.find(voter);
      return voter == self || (found != until_.end() && round < found->second);
    });
  }

 private:
  static constexpr uint64_t kRoundsRemembered = 3;  // There are two a second.

  std::map<MasterId, uint64_t> until_;
};

}  // namespace poolkv::consensus
