#pragma once

#include "consensus/context.h"
#include "consensus/follower.h"
#include "consensus/raft/raft.h"
#include "consensus/replica_state.h"

namespace poolkv::consensus {

// A leader's changes of its group's members, and who counts as a voter in the middle of one.
class MemberChanges {
 public:
  MemberChanges(Context& context, GroupId group, const ReplicaState& state, Raft& raft,
                const Followers& followers);

  // These two allow for the voters from before a change, until a majority's disks know of it.
  std::vector<MasterId> possible_voters() const;
  std::vector<MasterId> sound_voters(Time now) const;

  // Proposes the next step, if one is safe now. By an outdated placement no name gains or loses a
  // vote, though one may pass to a successor.
  void move_toward_placement(bool is_outdated, Time now);
  void on_applied();

 private:
  Context& context_;
  const GroupId group_;
  const ReplicaState& state_;
  Raft& raft_;
  const Followers& followers_;
  std::vector<MasterId> voters_;
  std::vector<MasterId> former_voters_;  // The same, once an entry after `seal_after_` is applied.
  LogIndex seal_after_{};
};

}  // namespace poolkv::consensus
