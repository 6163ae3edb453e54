#include "master/core/membership/bootstrap.h"

#include "base/format_mark.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

static_assert(first_number_of(protocol::Generation{1}) >= 2 * consensus::kLeastResetLeap);

std::vector<BootstrapGroup> bootstrap_groups(const protocol::Settings& settings,
                                             const std::vector<protocol::MasterInfo>& masters) {
  // The order in which an operator listed them must not matter.
  FoundFleet found{settings, masters};
  std::ranges::sort(found.masters, {}, &protocol::MasterInfo::name);
  found.shard_map = balance({}, settings, found.masters);
  std::vector<BootstrapGroup> groups;
  for (const consensus::GroupPlacement& placement : found.shard_map) {
    groups.push_back({static_cast<GroupId>(groups.size()), placement});
  }
  groups[raw(kRootGroup)].first_entry = encode_marked(RootCommand{found}, kNewestFormat);
  return groups;
}

std::vector<std::pair<GroupId, consensus::Foundation>> foundations(const protocol::Reset& reset) {
  const uint64_t number = first_number_of(reset.generation);
  const consensus::EntryId id{Term{number}, LogIndex{number}};
  FoundFleet found{reset.settings, reset.masters, {}, reset.newest, reset.retired, reset.origin};
  found.settings.secret = {};  // The new root draws one, which an operator must not know.
  for (const protocol::Reset::Group& group : reset.groups) {
    found.shard_map.push_back({.voters = group.voters});
  }
  std::vector<std::pair<GroupId, consensus::Foundation>> all;
  for (const auto& [group, voters] : reset.groups) {
    Bytes entry = group == kRootGroup ? encode<RootCommand>(found, Format::k10)
                                      : encode<ShardCommand>(StartEmpty{}, Format::k10);
    all.push_back({group, {id, voters, std::move(entry)}});
  }
  return all;
}

}  // namespace poolkv::master
