#pragma once

#include "owner/core/copies/copies.h"

namespace poolkv::owner {

// Copies that wait for room in the pool. Fetches go before puts, and a copy that fits never waits
// for one that does not.
class AllocationQueue {
 public:
  using Done = std::function<void(bool has_room)>;

  AllocationQueue(Context& context, Copies& copies) : context_(context), copies_(copies) {}

  // Gives the copy its extent, or gives up. May call `done` at once.
  void enter(Hold copy, Time deadline, Done done);
  void poll();
  bool empty() const { return line_.empty(); }

 private:
  struct Waiter {
    Hold copy;
    bool is_fetch = false;
    Time since;
    Time deadline;
    Done done;
  };

  Context& context_;
  Copies& copies_;
  std::deque<Waiter> line_;  // In the order in which they are served.
};

}  // namespace poolkv::owner
