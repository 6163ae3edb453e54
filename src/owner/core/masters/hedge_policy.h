#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace poolkv::owner {

// When a master counts as late with a lookup. It is judged by the others, so that a long network or
// an even overload, which a quorum read would only make worse, starts none.
class HedgePolicy {
 public:
  // Above the hiccups of a master that is well, even in a stampede. Only the first lookups after a
  // failure wait for it.
  static constexpr Duration kLeastDelay = 20ms;
  // Followers hear of a commit with the next heartbeat at the latest. A leader that has been silent
  // for as long has probably failed, and left them unsure of its last entries until an election.
  static constexpr Duration kFailedAfter = 50ms;

  void set_least_delay(Duration delay) { least_delay_ = delay; }

  // How long to wait for this master alone. Zero while it has a lookup overdue.
  Duration delay(LinkId master, Time now);
  // The median leader's, which no minority of slow ones can move. Masters that lead nothing are
  // quick in any overload, so they count only beside a lone leader, and only if they are quicker.
  // Zero until one has answered.
  Duration usual_round_trip();
  Duration round_trip(LinkId master) { return masters_[master].round_trip; }
  std::optional<Time> overdue_since(LinkId master) const;

  void set_leaders(std::set<LinkId> leaders);
  void on_answer(LinkId master, Time asked, Time now);
  void on_overdue(LinkId master, Time now);
  void on_sign_of_life(LinkId master, Time now);
  void on_link_down(LinkId master) { masters_.erase(master); }

  // Mirrors answer most lookups, so a leader may fail while none waits for it. A write's wait
  // proves nothing, since that may be for a disk or for other owners. So a master that has been
  // asked something, and has said nothing at all for its delay, is due for an empty lookup.
  void on_asked(LinkId master, Time answerable_from);
  void on_heard(LinkId master) { masters_[master].unheard_since.reset(); }
  // Takes those that are due, and gives when the next one will be.
  Time take_quiet_masters(Time now, std::vector<LinkId>& due);

 private:
  struct Master {
    Duration round_trip{};              // Smoothed. Zero until it has answered.
    std::optional<Time> silent_since;   // When a lookup became overdue.
    std::optional<Time> unheard_since;  // When it was asked something.
    Time distrusted_until;
  };

  std::map<LinkId, Master> masters_;
  std::set<LinkId> leaders_;
  Duration least_delay_ = kLeastDelay;
  std::optional<Duration> usual_round_trip_;  // Empty when it has to be worked out again.
};

}  // namespace poolkv::owner
