#pragma once

#include <vector>

#include "owner/core/masters/master_links.h"

namespace poolkv::owner {

// Victims that were chosen together, one by one. Those that were also saved together go to their
// shard as a run. So the grouping has no say in what is evicted, or when.
class EvictionBatch {
 public:
  EvictionBatch(const LocalState& state, MasterLinks& links) : state_(state), links_(links) {}

  void add(const protocol::Evict& evict) { evictions_.push_back(evict); }
  // They ride with other traffic. Call it before a Hurry that is meant for them.
  void send();

 private:
  const LocalState& state_;
  MasterLinks& links_;
  std::vector<protocol::Evict> evictions_;
};

}  // namespace poolkv::owner
