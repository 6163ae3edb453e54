#pragma once

#include <vector>

#include "consensus/groups.h"
#include "protocol/fleet.h"

namespace poolkv::master {

// Where each group should be, by GroupId.
using ShardMap = std::vector<consensus::GroupPlacement>;

// Spreads replicas and leaders evenly over the masters that are not leaving, moving few replicas.
ShardMap balance(ShardMap map, const protocol::Settings& settings,
                 const std::vector<protocol::MasterInfo>& masters);

}  // namespace poolkv::master
