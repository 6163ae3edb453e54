#pragma once

#include <vector>

#include "base/clock.h"
#include "protocol/usage.h"

namespace poolkv::master {

// What each namespace takes up in all shards.
struct FleetUsage {
  std::vector<protocol::NamespaceUsage> by_namespace;
  Time as_of;  // It has the writes that were acknowledged before this.

  protocol::NamespaceUsage of(protocol::NamespaceId space) const {
    return raw(space) < by_namespace.size() ? by_namespace[raw(space)] : protocol::NamespaceUsage{};
  }
};

}  // namespace poolkv::master
