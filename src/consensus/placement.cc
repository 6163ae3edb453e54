#include "consensus/placement.h"

namespace poolkv::consensus {
namespace {

Role placed_role(const GroupPlacement& placement, MasterId master) {
  return Membership{placement.voters, placement.observers}.role_of(master);
}

bool leaves_a_quorum(Membership members, const MemberChange& change,
                     const std::vector<MasterId>& keeping_up) {
  members.apply(change);
  const auto working = std::ranges::count_if(
      members.voters, [&](MasterId voter) { return contains(keeping_up, voter); });
  return 2 * static_cast<size_t>(working) > members.voters.size();
}

}  // namespace

std::optional<MemberChange> next_change(const Membership& members, const GroupPlacement& placement,
                                        MasterId leader, const std::vector<MasterId>& keeping_up) {
  for (const auto* placed : {&placement.voters, &placement.observers}) {
    for (const MasterId master : *placed) {
      if (members.role_of(master) == Role::kNone) {
        return MemberChange{Role::kLearner, master};
      }
    }
  }
  for (const MasterId learner : members.learners) {
    const Role role = placed_role(placement, learner);
    if (role == Role::kNone || (role == Role::kVoter && contains(keeping_up, learner))) {
      return MemberChange{role, learner};
    }
  }
  if (members.voters.size() <= placement.voters.size()) {
    return std::nullopt;
  }
  for (const MasterId voter : members.voters) {
    const MemberChange change{placed_role(placement, voter), voter};
    if (voter != leader && change.role != Role::kVoter &&
        leaves_a_quorum(members, change, keeping_up)) {
      return change;
    }
  }
  return std::nullopt;
}

}  // namespace poolkv::consensus
