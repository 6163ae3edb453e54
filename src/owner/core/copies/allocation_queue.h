#pragma once

#include "owner/core/copies/copies.h"

namespace poolkv::owner {

// Copies that wait for room in the pool, first come first served.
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
    Time since;
    Time deadline;
    Done done;
  };

  // Whether the first in line has waited so long that nobody else may take room before it.
  bool is_head_starving() const;

  Context& context_;
  Copies& copies_;
  std::deque<Waiter> line_;
};

}  // namespace poolkv::owner
