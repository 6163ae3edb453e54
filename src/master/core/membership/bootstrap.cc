#include "master/core/membership/bootstrap.h"

#include <ranges>
#include <set>

#include "base/codec.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {
namespace {

static_assert(first_number_of(protocol::Generation{1}) >= 2 * consensus::kLeastResetLeap);

bool is_well_formed(const protocol::Reset& reset) {
  const auto& groups = reset.groups;
  const auto is_sound = [&](const protocol::Reset::Group& group) {
    const std::set<MasterId> voters(group.voters.begin(), group.voters.end());
    return raw(group.id) <= reset.settings.shards && !voters.empty() &&
           voters.size() == group.voters.size() && !voters.contains(MasterId{});
  };
  const auto ids = groups | std::views::transform(&protocol::Reset::Group::id);
  if (groups.empty() || reset.generation == protocol::Generation{} ||
      !std::ranges::all_of(groups, is_sound) ||
      std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return false;
  }
  return groups.front().id != kRootGroup ||
         (groups.size() == reset.settings.shards + size_t{1} && reset.newest != Incarnation{} &&
          std::ranges::count(reset.masters, false, &protocol::MasterInfo::leaving) > 0);
}

}  // namespace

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
  groups[raw(kRootGroup)].first_entry = encode(RootCommand{found});
  return groups;
}

std::vector<std::pair<GroupId, consensus::Foundation>> foundations(const protocol::Reset& reset) {
  if (!is_well_formed(reset)) {
    return {};
  }
  const uint64_t number = first_number_of(reset.generation);
  const consensus::EntryId id{Term{number}, LogIndex{number}};
  FoundFleet found{reset.settings, reset.masters, {}, reset.newest, reset.retired, reset.origin};
  found.settings.secret = {};  // The new root draws one, which an operator must not know.
  for (const protocol::Reset::Group& group : reset.groups) {
    found.shard_map.push_back({.voters = group.voters});
  }
  std::vector<std::pair<GroupId, consensus::Foundation>> all;
  for (const auto& [group, voters] : reset.groups) {
    Bytes entry =
        group == kRootGroup ? encode<RootCommand>(found) : encode<ShardCommand>(StartEmpty{});
    all.push_back({group, {id, voters, std::move(entry)}});
  }
  return all;
}

}  // namespace poolkv::master
