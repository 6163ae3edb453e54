// Why groups have no leader. See docs/operating/disasters.md.
#pragma once

#include <set>

#include "admin/status.h"

namespace poolkv::admin {

using protocol::RollCall;

struct Diagnosis {
  std::vector<GroupId> stopped;  // They have no leader.
  // Those of them that lack a majority of their disks, so that nobody can vouch for the last
  // writes.
  std::vector<GroupId> lost;
  std::set<std::string> unheard;   // The masters that may know better, if any group has stopped.
  bool has_doubted_group = false;  // In which every log that answers lacks what has been seen.
};

Diagnosis diagnose(const Survey& survey);
// One for each master that waits for somebody.
std::vector<RollCall> roll_calls(const Survey& survey);
Fork find_fork(const std::vector<protocol::MasterStatus>& answers);

}  // namespace poolkv::admin
