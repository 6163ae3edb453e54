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

// A predecessor that is connected has a host of its own, and the group may need its vote at any
// moment. Any other may have been on its successor's host. If both voted, the loss of that host
// would leave half of the voters, who could never elect anybody. So that one gives up its vote
// first, unless that leaves just one.
std::optional<MasterId> vote_in_the_way(const Membership& members, const Membership& placed,
                                        MasterId learner, const std::vector<MasterId>& connected) {
  const auto predecessor = std::ranges::find_if(members.voters, [&](MasterId voter) {
    const bool goes_first = contains(connected, voter) ? !enforced(Safeguard::kSuccessorFirst)
                                                       : enforced(Safeguard::kPredecessorFirst);
    return have_same_name(voter, learner) && goes_first;
  });
  const bool is_in_the_way = predecessor != members.voters.end() && placed.voters.size() > 2;
  return is_in_the_way ? std::optional(*predecessor) : std::nullopt;
}

// A predecessor leaves last. So a log that has it no more also knows that its successor votes.
bool awaits_successor(const Membership& members, const Membership& placed, MasterId learner) {
  const std::optional<MasterId> successor = placed.namesake_of(learner);
  return successor && members.role_of(*successor) != placed.role_of(*successor);
}

// One vote too many may be the second of some name, and then only that name's predecessor may go.
bool is_spare(const Membership& members, const Membership& placed, MasterId voter) {
  if (const auto successor = placed.namesake_of(voter);
      successor && contains(placed.voters, *successor)) {
    return contains(members.voters, *successor);
  }
  std::vector<MasterId> names;
  std::ranges::copy_if(members.voters, std::back_inserter(names),
                       [&](MasterId any) { return !has_name_of(names, any); });
  return names.size() > placed.voters.size();
}

}  // namespace

std::optional<MemberChange> next_change(const Membership& members, const GroupPlacement& placement,
                                        MasterId leader, const std::vector<MasterId>& keeping_up,
                                        const std::vector<MasterId>& connected) {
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
      const std::optional<MasterId> predecessor =
          vote_in_the_way(members, placed, learner, connected);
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
