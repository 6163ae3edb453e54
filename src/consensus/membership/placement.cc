#include "consensus/membership/placement.h"

#include "base/sabotage.h"
#include "consensus/raft/quorum.h"

namespace poolkv::consensus {
namespace {

bool leaves_a_quorum(Membership members, const MemberChange& change,
                     const std::vector<MasterId>& keeping_up) {
  members.apply(change);
  return has_quorum(members.voters, [&](MasterId voter) { return contains(keeping_up, voter); });
}

// A predecessor leaves last. So a log that has it no more also knows that its successor votes.
bool awaits_successor(const Membership& members, const Membership& placed, MasterId learner) {
  const std::optional<MasterId> successor = placed.namesake_of(learner);
  return successor && members.role_of(*successor) != placed.role_of(*successor);
}

// A predecessor keeps its vote until its successor shares it.
bool is_spare(const Membership& members, const Membership& placed, MasterId voter) {
  return !has_name_of(placed.voters, voter) && members.voters.size() > placed.voters.size();
}

}  // namespace

std::optional<MemberChange> next_change(const Membership& members, const GroupPlacement& placement,
                                        MasterId leader, const std::vector<MasterId>& keeping_up) {
  const Membership placed{placement.voters, placement.observers};
  const auto is_safe = [&](const MemberChange& change) {
    return change.master != leader && leaves_a_quorum(members, change, keeping_up);
  };
  // Nothing else changes while a vote is shared. Whoever is a quorum now is one afterwards too.
  if (const std::optional<MasterId> outgoing = outgoing_voter(members.voters)) {
    return outgoing != leader ? std::optional(MemberChange{Role::kLearner, *outgoing})
                              : std::nullopt;
  }
  for (const auto* masters : {&placed.voters, &placed.learners}) {
    for (const MasterId master : *masters) {
      if (members.role_of(master) == Role::kNone) {
        return MemberChange{Role::kLearner, master};
      }
    }
  }
  for (const MasterId learner : members.learners) {
    const Role role = placed.role_of(learner);
    if (role == Role::kNone && !awaits_successor(members, placed, learner)) {
      return MemberChange{role, learner};
    }
    if (role == Role::kVoter && contains(keeping_up, learner)) {
      if (const auto predecessor = members.namesake_of(learner);
          !enforced(Safeguard::kSuccessorFirst) && has_name_of(members.voters, learner)) {
        return MemberChange{Role::kLearner, *predecessor};
      }
      return MemberChange{role, learner};
    }
  }
  for (const MasterId voter : members.voters) {
    // It keeps its log as a learner, until the others have it on disk that it has no vote.
    const Role role = placed.role_of(voter);
    const MemberChange change{enforced(Safeguard::kLeaveAsLearner) ? Role::kLearner : role, voter};
    if (role != Role::kVoter && is_spare(members, placed, voter) && is_safe(change)) {
      return change;
    }
  }
  return std::nullopt;
}

}  // namespace poolkv::consensus
