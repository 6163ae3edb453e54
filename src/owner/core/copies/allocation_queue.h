#pragma once

#include "owner/core/copies/copies.h"

namespace poolkv::owner {

// Copies that wait for room in the pool. Fetches go first, and puts in the order in which quotas
// keep their values, but a copy that fits never waits for one that does not. A reader's fetch is
// given up only when the line ahead of it stands still.
class AllocationQueue {
 public:
  using Done = std::function<void(bool has_room)>;

  AllocationQueue(Context& context, Copies& copies) : context_(context), copies_(copies) {}

  // Gives the copy its extent, or gives up. May call `done` at once.
  void enter(Hold copy, Time deadline, Done done);
  void poll();
  bool empty() const { return line_.empty(); }
  // Whether some copy has waited for longer than evictions take.
  bool is_stalled() const;

 private:
  struct Waiter {
    Hold copy;
    bool is_fetch = false;
    QuotaOrder::Tier tier{};
    Time entered;
    Time since;  // Its patience counts from here.
    Time deadline;
    Done done;
  };

  QuotaOrder::Tier tier_of(const Copy& copy) const;
  bool allocate(Copy& copy);
  bool is_wanted(const Waiter& waiter) const;
  bool has_waited_enough(const Waiter& waiter) const;

  Context& context_;
  Copies& copies_;
  std::deque<Waiter> line_;  // In the order in which they are served.
  Time next_poll_;
  Time readers_release_until_;
};

}  // namespace poolkv::owner
