#pragma once

#include <deque>

#include "protocol/reuse.h"

namespace poolkv::master {

using ByAge = std::array<double, protocol::kAgeBuckets>;

// What would come of keeping a class's values unread to the end of each age bucket.
struct Forecast {
  double bytes_per_second = 0;  // That enter the class.
  ByAge hits{};                 // For each value.
  ByAge seconds_held{};
};

// Learns from all the owners' counts how likely each class is to be used again at each age. Uses
// that come after an eviction are counted too, so what it learns does not depend on what was kept.
class ReuseEvidence {
 public:
  explicit ReuseEvidence(Time now) : history_{{now}} {}

  void add(const protocol::ReuseCounts& counts);
  Time last_forecast() const { return history_.front().taken; }
  // One for each class. `memory_bytes` says how much evidence is a lot.
  std::vector<Forecast> forecast(double memory_bytes, Time now);
  // The time is in lifetimes, of which one is how long LRU would keep a value.
  void fade(double lifetimes);

 private:
  // In bytes.
  struct Counts {
    double entered = 0;
    double entered_lately = 0;  // Fades much sooner, to follow the present mix of classes.
    ByAge reused{};
  };
  struct Snapshot {
    Time taken;
    std::array<double, protocol::kReuseClasses> entered{};
  };

  void take_snapshot(Time now);
  ByAge at_risk(size_t reuse_class) const;

  std::array<Counts, protocol::kReuseClasses> counts_{};
  double lately_seconds_ = 0;     // The time that `entered_lately` covers.
  std::deque<Snapshot> history_;  // Newest first, and the older the sparser.
};

}  // namespace poolkv::master
