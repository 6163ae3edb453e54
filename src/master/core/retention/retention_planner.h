#pragma once

#include "master/core/retention/reuse_evidence.h"

namespace poolkv::master {

// Makes the one plan by which all owners evict: see docs/internals/space.md. It lives with the
// root's leader and is not replicated, so a new leader starts again from LRU.
class RetentionPlanner {
 public:
  explicit RetentionPlanner(Time now) : evidence_(now) {}

  void add(const protocol::ReuseCounts& counts);

  bool is_due(Time now) const;
  // `evictable_bytes` is what all the owners hold of saved values that are not pinned.
  void replan(uint64_t evictable_bytes, Time now);
  protocol::RetentionPlan plan(Time now) const;

 private:
  ReuseEvidence evidence_;
  bool has_news_ = false;
  double new_bytes_ = 0;  // Of keys in their first use, since the last plan.
  protocol::RetentionPlan plan_;
};

}  // namespace poolkv::master
