#include "master/core/entry_checks.h"

#include "base/format_mark.h"
#include "base/overloaded.h"
#include "consensus/membership/possible_members.h"
#include "master/core/shard_state/commands.h"

namespace poolkv::master {
namespace {

bool are_settings(const protocol::Settings& settings) {
  return settings.replicas >= 1 && settings.replicas <= protocol::kMaxReplicas &&
         settings.max_value_bytes <= protocol::kMaxValueBytes;
}

bool is_shard_map(const ShardMap& map) {
  const auto is_placement = [](const consensus::GroupPlacement& group) {
    return consensus::can_be_a_group({group.voters, group.observers});
  };
  return map.size() > 1 && map.size() <= protocol::kMaxShards + 1U &&
         std::ranges::all_of(map, is_placement);
}

// Of a FoundFleet, or of the facts.
bool is_fleet(const auto& fleet) {
  const std::vector<protocol::MasterInfo>& masters = fleet.masters;
  return are_settings(fleet.settings) && is_shard_map(fleet.shard_map) &&
         fleet.shard_map.size() == fleet.settings.shards + 1U &&
         masters.size() <= consensus::kMostMembers &&
         !std::ranges::all_of(masters, &protocol::MasterInfo::leaving) &&
         std::ranges::all_of(masters, consensus::is_of_a_master, &protocol::MasterInfo::id);
}

}  // namespace

bool is_root_entry(ByteSpan entry) {
  const Overloaded check{
      [](const FoundFleet& found) { return is_fleet(found); },
      [](const SetShardMap& set) { return is_shard_map(set.map); },
      [](const SucceedMaster& change) { return consensus::is_of_a_master(change.successor); },
      [](const auto& /*other*/) { return true; },
  };
  bool is_valid = true;
  const auto take = [&](const RootCommand& command) { is_valid &= std::visit(check, command); };
  return decode_each_marked<RootCommand>(entry, take) && is_valid;
}

bool is_shard_entry(ByteSpan entry) {
  return decode_each_marked<ShardCommand>(entry, [](const ShardCommand& /*command*/) {});
}

bool can_be_restored(const FleetState::Facts& facts) {
  size_t place = 0;
  const auto is_in_its_place = [&](const protocol::Namespace& space) {
    return raw(space.id) == place++;
  };
  const bool is_unfounded = facts.masters.empty() && facts.shard_map.empty();
  return (is_unfounded || is_fleet(facts)) &&
         std::ranges::all_of(*facts.namespaces, is_in_its_place);
}

}  // namespace poolkv::master
