// Who should mirror each shard. All leaders work that out alike from their rosters, so they spread
// the shards evenly without a word among them.
#pragma once

#include "master/core/membership/roster.h"

namespace poolkv::master {

// A second mirror lets reads and writes go on while the first stands still. A third would add a
// question to every read.
inline constexpr size_t kMirrorsOfAShard = 2;

// How well two mirrors of one shard would survive each other. The greater is the better.
enum class Separation : uint8_t { kSameMachine, kSameZone, kApart };

Separation separation(const Roster& roster, const Roster::Entry& one, const Roster::Entry& other);

// Rendezvous hashing with bounded loads, over the live owners. It goes by their machines, so an
// owner that restarts has the shards that it had.
std::vector<Incarnation> planned_mirrors(const Roster& roster, GroupId shard, size_t shards);

}  // namespace poolkv::master
