#pragma once

#include <vector>

#include "base/clock.h"
#include "pool/lease_table.h"

namespace poolkv::owner {

// Estimates the age of a worker's oldest lease, by looking at a part of its table now and then. A
// local hit records no time, since that would cost every hit for the sake of a rare question.
class LeaseWatch {
 public:
  Duration oldest(const pool::LeaseTable& leases, uint32_t slots_used, Time now);

 private:
  struct Held {
    SlotId slot;
    Time since;
  };

  std::vector<Held> held_;  // Oldest first.
  uint32_t next_slot_ = 0;
};

}  // namespace poolkv::owner
