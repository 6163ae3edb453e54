#pragma once

#include <poolkv/types.h>

#include "base/clock.h"

namespace poolkv::client {

// When a call must end. Every wait goes through here, so that an Interruptible can bring it
// forward.
class Deadline {
 public:
  explicit Deadline(Timeout timeout);
  // For one step of a call, which may take 1/`parts` of the time that is left.
  Deadline(Deadline& whole, int parts);

  Duration left() const;
  bool has_passed() const { return left() == 0s; }

  // A little earlier, so that the owner's own account of a failure arrives in time.
  Time for_owner() const;

  // Calls `attempt`, which may block for as long as it is given, until it returns true. False if
  // the time ran out first. No lock may be held: an Interruptible runs the user's code.
  template <class Attempt>
  bool wait(Attempt attempt) {
    while (!attempt(slice())) {
      if (should_give_up()) {
        return false;
      }
    }
    return true;
  }

  // Sleeps for a moment between two tries. False if the time has run out.
  bool pause();

 private:
  Duration slice() const;
  bool should_give_up();

  Time at_;
  Deadline* whole_ = nullptr;
  Duration next_pause_ = 200us;
};

}  // namespace poolkv::client
