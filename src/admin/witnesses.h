// What the owners say to an order for stopped groups. They have the values, and they outlast the
// masters, so they know what the disks that answer may not: who the masters are, and which still
// run.
#pragma once

#include "admin/status.h"

namespace poolkv::admin {

// Refuses while an owner hears a master that the tool does not, or while an owner has been neither
// heard nor named as gone. The code is kRetry, since waiting may help.
Result<> check_with_owners(const Survey& survey, const std::vector<std::string>& gone_owners);
// A master obeys a reset only while some owner reaches it, and none of those is orphaned. This says
// so in place of its silence.
Result<> check_voters_are_reached(const Survey& survey, const protocol::Reset& order);
// Nor does it give a voter up.
Result<> check_waiting_masters_are_reached(const Survey& survey);

}  // namespace poolkv::admin
