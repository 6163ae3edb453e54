// The root knows where each member's keeper listens. A run that comes without that keeper's pool
// looks there, and takes the pool for gone only on proof. Otherwise the root admits the run only
// once the pool has no last copies. See journal/finding-a-left-pool.md.
#pragma once

#include "protocol/fleet.h"

namespace poolkv::owner {

protocol::KeeperPlace place_of_keeper(const std::string& socket);

// What a run that has yet to register knows of itself.
struct Successor {
  uint64_t kernel = 0;
  std::string keeper;         // The socket at which it has asked for a pool.
  bool has_old_pool = false;  // That keeper gave it one with which some run had joined.
  bool has_disk = false;
};

// Whether a keeper that the successor has not asked may still hold the predecessor's pool.
bool may_be_kept_elsewhere(const protocol::Member& predecessor, const Successor& successor);

}  // namespace poolkv::owner
