#pragma once

#include <optional>

#include "base/clock.h"

namespace poolkv::consensus {

// How long this master keeps its callers waiting. A restore asks many masters, so one that is slow
// but alive holds up the whole fleet. It passes groups on to masters that are much better off.
class Lag {
 public:
  // A new leader costs every owner its grants, so anything less is borne.
  static constexpr Duration kHarmful = 100ms;

  // About ten times a second.
  void set(Duration lag, Time now);
  // Of its own timers. A master that is short of its core shows it there even when it leads
  // nothing.
  void note_lateness(Duration lateness, Time now);
  Duration current() const { return current_; }
  // What it tells other leaders. With less to do it looks well, so it remembers for a while.
  Duration reputed(Time now) const;

  // Whether to pass one group now to a master with that lag. Where all are overloaded, none does.
  bool calls_for_relief(Duration heirs_lag, Time now) const;
  void on_relief(Time now);

 private:
  Duration current_{};
  Duration usual_{};  // Near its knee, a lag swings too much to be compared from one moment.
  std::optional<Time> next_relief_;  // While the lag is harmful.
  Duration usual_lateness_{};
  Duration remembered_{};
  Duration memory_{};
  Time forgotten_at_;
};

}  // namespace poolkv::consensus
