// Why groups have no leader, and the orders that get them one. See docs/operations.md.
#pragma once

#include <set>

#include "admin/session.h"

namespace poolkv::admin {

struct Diagnosis {
  std::vector<GroupId> stopped;  // They have no leader.
  // Those of them that lack a majority of their disks, so that nobody can vouch for the last
  // writes. Only a reset starts them again.
  std::vector<GroupId> lost;
};

// `gone` are masters that the operator has given up, which count as having forgotten.
Diagnosis diagnose(const std::vector<protocol::MasterStatus>& answers,
                   const std::set<MasterId>& gone = {});

// These refuse an order that the masters' answers do not call for, and say why.
Result<protocol::Recover> plan_recovery(const std::vector<protocol::MasterStatus>& answers,
                                        const std::vector<std::string>& without);
// The generation is at least `earliest`, which stands in for what no disk remembers.
Result<protocol::Reset> plan_reset(const std::vector<protocol::MasterStatus>& answers,
                                   const std::vector<std::string>& without,
                                   protocol::Generation earliest);

// Each returns once the groups have leaders. `reset` says which it has emptied.
Result<> recover(const Access& access, const std::vector<std::string>& without, Duration patience);
Result<std::vector<GroupId>> reset(const Access& access, const std::vector<std::string>& without,
                                   Duration patience);

}  // namespace poolkv::admin
