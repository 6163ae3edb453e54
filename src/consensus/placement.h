#pragma once

#include <optional>

#include "consensus/groups.h"
#include "consensus/raft/entry.h"

namespace poolkv::consensus {

// The next change that takes a group toward its placement, if one is safe now. Every voter comes
// and goes as a learner. It goes only once another has come, unless it is a predecessor that is not
// connected. Both lists include the leader, which never changes its own role: it hands over first.
std::optional<MemberChange> next_change(const Membership& members, const GroupPlacement& placement,
                                        MasterId leader, const std::vector<MasterId>& keeping_up,
                                        const std::vector<MasterId>& connected);

}  // namespace poolkv::consensus
