#pragma once

#include <map>

#include "master/core/notes.h"
#include "master/core/quotas/fleet_usage.h"
#include "master/core/shard.h"

namespace poolkv::master {

// Counts the fleet's usage in the shards that this master leads, and asks the leaders of the rest.
// A follower cannot tell how old its state is. No failure of an owner changes the count.
class UsageCounter {
 public:
  bool is_counting() const { return asked_.has_value(); }
  // Asks the writers for a count, or returns the one that they have made. It never waits for them.
  std::optional<FleetUsage> step(const std::map<GroupId, Shard&>& shards, const Context& context,
                                 Time now);
  void on_answer(const ShardsUsage& answer);

 private:
  using AsOf = std::map<GroupId, Time>;

  AsOf ask(const std::map<GroupId, Shard&>& shards, const Context& context, Time now);
  void take(GroupId shard, FleetUsage count);

  std::optional<AsOf> asked_;             // Of the shards that are led here.
  std::map<GroupId, FleetUsage> latest_;  // Of each of the fleet's shards.
  Ticker questions_{100ms};
};

}  // namespace poolkv::master
