#pragma once

#include "base/random.h"
#include "owner/core/alarms.h"
#include "owner/core/surroundings.h"

namespace poolkv::owner {

// What every part of the owner's core shares.
struct Context : Surroundings {
  protocol::OwnerIdentity identity;
  Random random;
  Time now;            // Of the event being handled.
  Incarnation self{};  // Zero until registered.
  protocol::Settings settings;
  Alarms alarms;
  protocol::OwnerReport counters;

  GroupId shard_of(const Digest& key) const { return poolkv::shard_of(key, settings.shards); }
};

}  // namespace poolkv::owner
