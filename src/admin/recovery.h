// Why groups have no leader, and the orders that get them one. See docs/operations.md.
#pragma once

#include <set>

#include "admin/status.h"

namespace poolkv::admin {

struct Diagnosis {
  std::vector<GroupId> stopped;  // They have no leader.
  // Those of them that lack a majority of their disks, so that nobody can vouch for the last
  // writes. Only a reset starts them again.
  std::vector<GroupId> lost;
  // The masters that may know better, if any group has stopped. No order is given until each has
  // been heard, or named as gone.
  std::set<std::string> unheard;
  // Those whose own disks are missing, though another answers. An order must name them too.
  std::set<std::string> displaced;
  bool has_doubted_group = false;  // In which every log that answers lacks what has been seen.
};

// `gone` has an id of each name that the operator has given up. Those count as having forgotten.
Diagnosis diagnose(const Survey& survey, const std::vector<MasterId>& gone = {});
using protocol::RollCall;
// One for each master that waits for somebody, as far as its answer shows. Its own log knows more.
std::vector<RollCall> roll_calls(const Survey& survey);
// Whom `poolkv recover` has to name. Empty if it would not help, or is not to be advised.
std::set<std::string> whom_to_give_up(const Survey& survey);

// These refuse an order that the masters' answers do not call for, and say why.
Result<protocol::Recover> plan_recovery(const Survey& survey,
                                        const std::vector<std::string>& without);
// The generation is at least `earliest`, which stands in for what no disk remembers.
Result<protocol::Reset> plan_reset(const Survey& survey, const std::vector<std::string>& without,
                                   protocol::Generation earliest);

// The names that the operator gives up.
struct Gone {
  std::vector<std::string> masters;
  std::vector<std::string> owners;
};

// Each returns once the groups have leaders. `reset` says which it has emptied.
Result<> recover(const Access& access, const Gone& gone, Duration patience);
Result<std::vector<GroupId>> reset(const Access& access, const Gone& gone, Duration patience);

}  // namespace poolkv::admin
