#pragma once

#include <optional>

#include "consensus/groups.h"
#include "consensus/raft/entry.h"

namespace poolkv::consensus {

// The next change that takes a group toward its placement, if one is safe now. Every voter comes
// and goes as a learner, and goes only once another has come. The leader is among those that keep
// up. It never changes its own role: it hands over first.
std::optional<MemberChange> next_change(const Membership& members, const GroupPlacement& placement,
                                        MasterId leader, const std::vector<MasterId>& keeping_up);

}  // namespace poolkv::consensus
