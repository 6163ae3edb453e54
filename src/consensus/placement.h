#pragma once

#include <optional>

#include "consensus/groups.h"
#include "consensus/raft/entry.h"

namespace poolkv::consensus {

// The next change that takes a group toward its placement, if one is safe now. Newcomers learn
// before they vote, and a voter goes only once another has come, or just before its successor
// votes. `keeping_up` includes the leader, which never changes its own role: it hands over first.
std::optional<MemberChange> next_change(const Membership& members, const GroupPlacement& placement,
                                        MasterId leader, const std::vector<MasterId>& keeping_up);

}  // namespace poolkv::consensus
