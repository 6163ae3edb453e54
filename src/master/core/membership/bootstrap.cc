#include "master/core/membership/bootstrap.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "master/core/membership/fleet_state.h"

namespace poolkv::master {

MasterId master_id(std::string_view name) {
  return MasterId{std::max(crc32c(as_bytes(name)), uint32_t{1})};
}

std::vector<BootstrapGroup> bootstrap_groups(const protocol::Settings& settings,
                                             const std::vector<protocol::MasterInfo>& masters) {
  // The order in which an operator listed them must not matter.
  FoundFleet found{settings, masters};
  std::ranges::sort(found.masters, {}, &protocol::MasterInfo::name);
  std::vector<BootstrapGroup> groups;
  for (const consensus::GroupPlacement& placement : balance({}, settings, found.masters)) {
    groups.push_back({static_cast<GroupId>(groups.size()), placement});
  }
  groups[raw(kRootGroup)].first_entry = encode(RootCommand{found});
  return groups;
}

}  // namespace poolkv::master
