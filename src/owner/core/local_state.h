#pragma once

#include "base/clock.h"
#include "protocol/fleet.h"

namespace poolkv::owner {

// Who this owner is, and when.
struct LocalState {
  protocol::OwnerIdentity identity;
  Time now;            // Of the event being handled.
  Incarnation self{};  // Zero until registered.
  protocol::Settings settings;

  GroupId shard_of(const Digest& key) const { return poolkv::shard_of(key, settings.shards); }
};

}  // namespace poolkv::owner
