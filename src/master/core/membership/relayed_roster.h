// A master that is cut off from the root's leader would never hear that an owner has died or
// joined. Owners talk to every master, so it has one of them fetch a relayed roster from there.
#pragma once

#include <optional>

#include "consensus/recovery/commit_history.h"
#include "master/core/membership/shard_map.h"
#include "protocol/fleet.h"

namespace poolkv::master {

// The root's committed state at one index, as far as shards need it.
struct RelayedRoster {
  LogIndex version{};
  MembershipHistory membership_history;
  CommitHistory commit_history;
  Incarnation newest{};
  std::vector<protocol::Member> members;
  ShardMap shard_map;
  Since<Format::k11, Format> format;
  Since<Format::k11, std::vector<protocol::Namespace>> namespaces;
};

// Only the masters of one fleet know `key`, so the owner can neither forge nor change it.
protocol::SealedRelayedRoster seal(const RelayedRoster& relayed_roster, const DigestSecret& key,
                                   LinkId asker);
std::optional<RelayedRoster> unseal(const protocol::SealedRelayedRoster& sealed,
                                    const DigestSecret& key);

}  // namespace poolkv::master
