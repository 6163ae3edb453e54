#pragma once

#include <vector>

#include "consensus/groups.h"
#include "protocol/fleet.h"

namespace poolkv::master {

// Where each group should be, by GroupId.
using ShardMap = std::vector<consensus::GroupPlacement>;

// A chain's keys fall into all shards, so each master that leads adds a frame to every lookup and a
// round of consensus to every save. Leaders are therefore spread only in a fleet that is too large
// for one master. See journal/one-leader.md.
enum class Leaders : uint8_t { kSpread, kGathered };

// They gather again only well below `spread_from`, since a move costs every owner its grants.
Leaders leaders_for(size_t owners, size_t spread_from, const ShardMap& current);

// Spreads replicas evenly over the masters that are not leaving, and moves few replicas or leaders.
ShardMap balance(ShardMap map, const protocol::Settings& settings,
                 const std::vector<protocol::MasterInfo>& masters,
                 Leaders leaders = Leaders::kSpread);

bool have_same_leaders(const ShardMap& one, const ShardMap& other);

}  // namespace poolkv::master
