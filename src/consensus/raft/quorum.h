// A name has one vote. While a predecessor and its successor are both voters, they cast it only
// together. That is Raft's joint consensus: a majority with the one, and a majority with the other.
// So a group survives the loss of both, as well as that of any other name.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/master_id.h"
#include "base/sabotage.h"

namespace poolkv::consensus {

// The voter that shares its vote with a successor, which comes later in the list. At most one does.
inline std::optional<MasterId> outgoing_voter(const std::vector<MasterId>& voters) {
  for (auto voter = voters.begin(); voter != voters.end(); ++voter) {
    const auto succeeds = [&](MasterId later) { return have_same_name(later, *voter); };
    if (std::any_of(std::next(voter), voters.end(), succeeds)) {
      return *voter;
    }
  }
  return std::nullopt;
}

bool has_quorum(const std::vector<MasterId>& voters, const std::predicate<MasterId> auto& agrees) {
  size_t votes = 0;
  size_t cast = 0;
  for (const MasterId voter : voters) {
    const auto shares_vote = [&](MasterId any) {
      return enforced(Safeguard::kOneVoteForAName) ? have_same_name(any, voter) : any == voter;
    };
    const auto withholds = [&](MasterId any) { return shares_vote(any) && !agrees(any); };
    if (*std::ranges::find_if(voters, shares_vote) == voter) {
      ++votes;
      cast += std::ranges::none_of(voters, withholds) ? 1 : 0;
    }
  }
  return 2 * cast > votes;
}

}  // namespace poolkv::consensus
