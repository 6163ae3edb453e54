// An owner cannot tell a keeper that it looks for in the wrong place from a boot, and a new pool
// would make the masters give up the kept one. Settings can change any path, so the owner looks at
// what the host's keepers have open, as /proc shows it. That disturbs none, and needs none to run.
#pragma once

#include <string>
#include <vector>

#include "protocol/fleet.h"

namespace poolkv::owner {

// A sound pool that a keeper holds, and that no running owner has.
struct LeftPool {
  std::string keeper;         // Its socket, by the path that the keeper knows.
  std::string way_to_keeper;  // The same, by a path that holds in any mount namespace.
  bool is_named = false;      // Release 0.3 and earlier told only the keeper whose pool it is.
};

// What stands for an owner's name in the last words of its pool. Never zero.
uint64_t hash_of_name(const std::string& name);

// Those of `fleet` that have this name, or none.
std::vector<LeftPool> find_left_pools(protocol::FleetId fleet, const std::string& name);

// Whether that search misses no keeper of this host.
bool sees_every_keeper();

}  // namespace poolkv::owner
