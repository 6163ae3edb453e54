#pragma once

#include <deque>

#include "protocol/reuse.h"

namespace poolkv::master {

// Learns from all the owners' counts how likely each class of value is to be used again at each
// age, and divides the memory so that it gives the most hits. Uses that come after an eviction are
// counted too, so what it learns does not depend on what it planned before.
//
// It lives with the root's leader and is not replicated. A new leader starts again from LRU.
class RetentionPlanner {
 public:
  explicit RetentionPlanner(Time now);

  void add(const protocol::ReuseCounts& counts);

  bool is_due(Time now) const;
  // `evictable_bytes` is what all the owners hold of saved values that are not pinned.
  void replan(uint64_t evictable_bytes, Time now);
  protocol::RetentionPlan plan(Time now) const;

 private:
  template <class T>
  using ByClass = std::array<T, protocol::kReuseClasses>;
  using ByAge = std::array<double, protocol::kAgeBuckets>;

  // All counts are of bytes, and fade.
  struct Evidence {
    double entered = 0;
    double entered_lately = 0;  // Fades much sooner, to follow the present mix of classes.
    ByAge reused{};
  };
  struct Snapshot {
    Time taken;
    ByClass<float> entered{};
  };

  void take_snapshot(Time now);
  ByAge at_risk(size_t reuse_class, Time now) const;
  void fade(double seconds);

  ByClass<Evidence> evidence_{};
  double lately_seconds_ = 0;     // The time that `entered_lately` covers.
  std::deque<Snapshot> history_;  // Newest first, and the older the sparser.
  bool has_news_ = false;
  protocol::RetentionPlan plan_;
};

}  // namespace poolkv::master
