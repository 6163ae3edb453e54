#pragma once

#include <vector>

#include "consensus/groups.h"
#include "protocol/fleet.h"

namespace poolkv::master {

// Where each group should be, by GroupId.
using ShardMap = std::vector<consensus::GroupPlacement>;

// Whether one master leads all shards, which spares frames, or each leads its share.
enum class Leaders : uint8_t { kGathered, kSpread };

// They are gathered again only well below `spread_from`, since a move costs every owner its grants.
Leaders leaders_for(size_t owners, size_t spread_from, const ShardMap& current);

// Spreads replicas evenly over the masters that are not leaving, and moves few replicas or leaders.
ShardMap balance(ShardMap map, const protocol::Settings& settings,
                 const std::vector<protocol::MasterInfo>& masters,
                 Leaders leaders = Leaders::kSpread);

bool have_same_leaders(const ShardMap& one, const ShardMap& other);

}  // namespace poolkv::master
