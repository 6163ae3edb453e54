#pragma once

#include <optional>

#include "consensus/messages.h"
#include "consensus/replica_state.h"

namespace poolkv::consensus {

// A leader's side of one follower's rejoin (rejoin.h). The follower is admitted once an entry that
// was made after it asked has been applied, as that shows that the leader still leads.
class Admission {
 public:
  Admission() = default;
  Admission(LifeId life, const ReplicaState& state)
      : life_(life), marker_after_(state.last().index) {}

  bool is_for(LifeId life) const { return life_ == life; }

  std::optional<Admit> answer(const ReplicaState& state) const {
    if (!life_ || state.applied().index <= marker_after_) {
      return std::nullopt;
    }
    return Admit{*life_, state.applied(), state.applied_membership_history()};
  }

 private:
  std::optional<LifeId> life_;
  LogIndex marker_after_{};
};

}  // namespace poolkv::consensus
