#pragma once

#include <vector>

#include "consensus/groups.h"
#include "protocol/fleet.h"

namespace poolkv::master {

// Where each group should be, by GroupId.
using ShardMap = std::vector<consensus::GroupPlacement>;

// How many masters lead shards: one, all, or any number between. A chain's keys fall into all
// shards, so each of them adds a frame to every lookup and to every save.
enum class Leaders : uint8_t { kGathered = 1, kSpread = UINT8_MAX };

// A large fleet gets as few as can carry it, if each has `cores`: see journal/few-leaders.md. The
// number falls again only well below where it rose, since a move costs every owner its grants.
Leaders leaders_for(size_t owners, size_t spread_from, const ShardMap& current, size_t cores = 0);

// Spreads replicas evenly over the masters that are not leaving, and moves few replicas or leaders.
ShardMap balance(ShardMap map, const protocol::Settings& settings,
                 const std::vector<protocol::MasterInfo>& masters,
                 Leaders leaders = Leaders::kSpread);

bool have_same_leaders(const ShardMap& one, const ShardMap& other);

}  // namespace poolkv::master
