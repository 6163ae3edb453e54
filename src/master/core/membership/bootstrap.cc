#include "master/core/membership/bootstrap.h"

#include "base/format_mark.h"
#include "master/core/membership/fleet_state.h"

namespace poolkv::master {

std::vector<BootstrapGroup> bootstrap_groups(const protocol::Settings& settings,
                                             const std::vector<protocol::MasterInfo>& masters,
                                             Leaders leaders) {
  // The order in which an operator listed them must not matter.
  FoundFleet found{settings, masters};
  std::ranges::sort(found.masters, {}, &protocol::MasterInfo::name);
  found.shard_map = balance({}, settings, found.masters, leaders);
  std::vector<BootstrapGroup> groups;
  for (const consensus::GroupPlacement& placement : found.shard_map) {
    groups.push_back({static_cast<GroupId>(groups.size()), placement});
  }
  groups[raw(kRootGroup)].first_entry = encode_marked(RootCommand{found}, kNewestFormat);
  return groups;
}

}  // namespace poolkv::master
