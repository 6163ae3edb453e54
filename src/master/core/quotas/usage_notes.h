// How the root's leader learns of the usage in the shards that it does not lead.
#pragma once

#include <vector>

#include "base/clock.h"
#include "protocol/usage.h"

namespace poolkv::master {

// To every master.
struct AskUsage {
  Time asked;
  std::vector<GroupId> shards;
};

// For those that the sender led when it was asked.
struct ShardsUsage {
  struct OfShard {
    GroupId shard{};
    std::vector<protocol::NamespaceUsage> by_namespace;
  };

  Time asked;
  std::vector<OfShard> shards;
};

}  // namespace poolkv::master
