#pragma once

#include "base/clock.h"
#include "protocol/fleet.h"

namespace poolkv::owner {

// What talking to the masters takes. The control plane's benchmark has no more of an owner than
// this.
struct Standing {
  Time now;            // Of the event being handled.
  Incarnation self{};  // Zero until registered.
  protocol::Settings settings;

  GroupId shard_of(const Digest& key) const { return poolkv::shard_of(key, settings.shards); }
};

}  // namespace poolkv::owner
