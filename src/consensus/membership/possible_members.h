// The members that raft can run a group with, and the changes that it can make to them.
#pragma once

#include "consensus/raft/entry.h"
#include "consensus/raft/quorum.h"

namespace poolkv::consensus {

// Far beyond any fleet. They bound the work of counting a quorum.
inline constexpr size_t kMostVoters = 256;
inline constexpr size_t kMostMembers = 4096;

// Raft and its binding keep the lowest and the highest ids for themselves.
inline bool is_of_a_master(MasterId id) {
  return !have_same_name(id, MasterId{}) && !have_same_name(id, MasterId{UINT64_MAX});
}

// It has a voter, lists nobody twice, and shares at most one vote, between two disks.
inline bool can_be_a_group(const Membership& members) {
  std::vector<MasterId> all = members.voters;
  std::ranges::sort(all);
  const size_t shared_votes = std::ranges::unique(all, have_same_name).size();
  all = members.voters;
  all.insert(all.end(), members.learners.begin(), members.learners.end());
  std::ranges::sort(all);
  return !members.voters.empty() && members.voters.size() <= kMostVoters &&
         all.size() <= kMostMembers && shared_votes <= 1 &&
         std::ranges::adjacent_find(all) == all.end() && std::ranges::all_of(all, is_of_a_master);
}

// While a vote is shared, the only change is the one that ends that.
inline bool can_be_changed(Membership members, const MemberChange& change) {
  if (const std::optional<MasterId> outgoing = outgoing_voter(members.voters)) {
    return change.master == *outgoing && change.role == Role::kLearner;
  }
  if (change.role == Role::kVoter && contains(members.voters, change.master)) {
    return false;
  }
  members.apply(change);
  return can_be_a_group(members);
}

}  // namespace poolkv::consensus
