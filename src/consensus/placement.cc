#include "consensus/placement.h"

#include "base/sabotage.h"

namespace poolkv::consensus {
namespace {

bool leaves_a_quorum(Membership members, const MemberChange& change,
                     const std::vector<MasterId>& keeping_up) {
  members.apply(change);
  const auto working = std::ranges::count_if(
      members.voters, [&](MasterId voter) { return contains(keeping_up, voter); });
  return 2 * static_cast<size_t>(working) > members.voters.size();
}

// If both disks of one name voted, the loss of that one host could leave half of the voters, who
// could never elect anybody. So the predecessor gives up its vote first, unless that leaves just
// one.
std::optional<MasterId> vote_in_the_way(const Membership& members, const Membership& placed,
                                        MasterId learner) {
  const std::optional<MasterId> predecessor = members.namesake_of(learner);
  const bool is_in_the_way = predecessor && contains(members.voters, *predecessor) &&
                             placed.voters.size() > 2 && enforced(Safeguard::kPredecessorFirst);
  return is_in_the_way ? predecessor : std::nullopt;
}

// A predecessor leaves last. So a log that has it no more also knows that its successor votes.
bool awaits_successor(const Membership& members, const Membership& placed, MasterId learner) {
  const std::optional<MasterId> successor = placed.namesake_of(learner);
  return successor && members.role_of(*successor) != placed.role_of(*successor);
}

}  // namespace

std::optional<MemberChange> next_change(const Membership& members, const GroupPlacement& placement,
                                        MasterId leader, const std::vector<MasterId>& keeping_up) {
  const Membership placed{placement.voters, placement.observers};
  const auto is_safe = [&](const MemberChange& change) {
    return change.master != leader && leaves_a_quorum(members, change, keeping_up);
  };
  for (const auto* masters : {&placed.voters, &placed.learners}) {
    for (const MasterId master : *masters) {
      if (members.role_of(master) == Role::kNone) {
        return MemberChange{Role::kLearner, master};
      }
    }
  }
  std::optional<MemberChange> makes_way;
  for (const MasterId learner : members.learners) {
    const Role role = placed.role_of(learner);
    if (role == Role::kNone && !awaits_successor(members, placed, learner)) {
      return MemberChange{role, learner};
    }
    if (role == Role::kVoter && contains(keeping_up, learner)) {
      const std::optional<MasterId> predecessor = vote_in_the_way(members, placed, learner);
      if (!predecessor) {
        return MemberChange{role, learner};
      }
      if (const MemberChange change{Role::kLearner, *predecessor};
          members.voters.size() > 2 && is_safe(change)) {
        makes_way = change;
      }
    }
  }
  if (makes_way) {
    return makes_way;
  }
  for (const MasterId voter : members.voters) {
    const MemberChange change{placed.role_of(voter), voter};
    const std::optional<MasterId> successor = placed.namesake_of(voter);
    const bool is_spare = members.voters.size() > placed.voters.size() ||
                          (successor && contains(members.voters, *successor));
    if (change.role != Role::kVoter && is_spare && is_safe(change)) {
      return change;
    }
  }
  return std::nullopt;
}

}  // namespace poolkv::consensus
