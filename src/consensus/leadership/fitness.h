#pragma once

#include "base/clock.h"

namespace poolkv::consensus {

// What a master knows of its own fitness to lead. A new leader costs every owner its grants, and
// takes on all of the old one's load. So a master that is merely busy keeps its groups, and one
// that had to give them up waits longer each time before it gets any back.
class Fitness {
 public:
  static constexpr Duration kLongestHoldDown = 320s;

  // `cpu_time` is what the process has used in all, on all its threads.
  void on_tick(Duration lateness, Duration cpu_time, Time now);
  // It has lost a group, or handed it over, because it could not serve it.
  void on_relieved(Time now);
  // It was handed a group, and another master came to lead that. It is held down for this too.
  void on_failed_as_transfer_target(Time now);
  // A snapshot is coming in, for any group. Lookups would have to share it with that work.
  void on_catching_up(Time now);

  // Whether its machine keeps it waiting for a core, again and again, and has just done so.
  bool is_starved() const;
  // Whether that was so in the last seconds, and may be why its callers seem not to reach it.
  bool was_starved_lately(Time now) const { return now < starved_lately_until_; }
  // When that began. What a peer said of itself before then is no news of how it fares now.
  Time starved_since() const { return starved_since_; }
  // Lasting starvation makes long silences likely, even while its own last ticks were on time.
  Duration least_patience() const;
  // Whether it may be given a group whose leader could also keep it.
  bool is_steady(Time now) const;
  // Whether it has not been kept waiting for some seconds. A few lucky ticks pay off a small debt.
  bool gets_its_cores(Time now) const { return now >= gets_its_cores_from_; }
  // Whether a handover to it would probably depose a leader for nothing.
  bool failed_as_transfer_target(Time now) const { return now < failed_as_transfer_target_until_; }

 private:
  Duration cpu_time_{};
  bool was_kept_waiting_ = false;  // At the last tick.
  Duration debt_{};                // Such ticks add their lateness, and the others pay it off.
  Time gets_its_cores_from_;
  Time starved_since_;
  Time starved_lately_until_;
  Duration hold_down_{};
  Time held_down_until_;
  Time failed_as_transfer_target_until_;
  Time catching_up_until_;
};

}  // namespace poolkv::consensus
