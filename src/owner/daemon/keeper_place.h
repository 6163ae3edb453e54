// A run that comes without its predecessor's pool takes that for gone only on proof. Otherwise the
// root admits the run only once the pool has no last copies. See journal/finding-a-left-pool.md.
#pragma once

#include "protocol/fleet.h"

namespace poolkv::owner {

protocol::KeeperPlace place_of_keeper(const std::string& socket);

// What a run that has yet to register knows of itself.
struct Successor {
  protocol::OwnerIdentity identity;
  std::string socket;
  std::string keeper;            // The socket at which it has asked for a pool.
  protocol::PoolId old_pool{};   // If that keeper gave it one with which some run had joined.
  Incarnation joined_as{};       // The last such run, unless all were of release 0.3 or earlier.
  Incarnation closed_disk_as{};  // The run that has closed its disk, if any.
  bool has_disk = false;
  bool is_disk_ahead = false;  // A drive's label has seen commits that the pool has not.
};

// The file by which an operator says that no keeper holds this run's pool.
std::string word_of_loss(const Successor& successor, Incarnation predecessor);

// Whether a keeper that the successor has not asked may still hold the predecessor's pool.
bool may_be_kept_elsewhere(const protocol::Member& predecessor, const Successor& successor);

}  // namespace poolkv::owner
