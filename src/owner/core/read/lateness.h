#pragma once

#include <map>

#include "base/clock.h"
#include "base/ids.h"

namespace poolkv::owner {

// When a master counts as late with a lookup. It is judged by the others, so that a long network or
// an even overload, which a quorum read would only make worse, starts none.
class Lateness {
 public:
  // How long to wait for this master alone. Zero while it has a lookup overdue.
  Duration allowance(LinkId master);
  // The same for a master that is well.
  Duration usual_allowance();

  void on_answer(LinkId master, Duration round_trip);
  void on_overdue(LinkId master) { masters_[master].is_overdue = true; }
  void on_link_down(LinkId master) { masters_.erase(master); }

 private:
  struct Master {
    Duration round_trip{};  // Smoothed. Zero until it has answered.
    bool is_overdue = false;
  };

  std::map<LinkId, Master> masters_;
  Duration usual_{};  // Zero when it has to be worked out again.
};

}  // namespace poolkv::owner
