#pragma once

#include <map>

#include "master/core/quotas/fleet_usage.h"
#include "master/core/shard.h"

namespace poolkv::master {

// Counts the fleet's usage in this master's own replicas, so it needs no message, and no failure of
// an owner changes it. Keys are spread evenly, so those stand for any shards that it lacks.
class UsageCounter {
 public:
  bool is_counting() const { return asked_.has_value(); }
  // Asks the writers for a count, or returns the one that they have made. It never waits for them.
  std::optional<FleetUsage> step(const std::map<GroupId, Shard&>& shards, const Context& context,
                                 Time now);

 private:
  std::optional<FleetUsage> asked_;
};

}  // namespace poolkv::master
