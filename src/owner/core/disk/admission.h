#pragma once

#include "base/clock.h"
#include "protocol/value.h"

namespace poolkv::owner {

// A saved copy that the disk lacks.
struct DiskCandidate {
  enum class Occasion : uint8_t { kNewKey, kReused, kPinned, kRepaired };

  protocol::Value value;
  protocol::ChainPosition position;
  Occasion occasion{};
};

// Chooses what is written when the write limit or the drive's speed does not allow for all.
//
// A value outlives memory only if all its holders have written it, and is of use only with the rest
// of its chain. So each chain has a lot, which is the same on every owner, and those with the
// highest lots are skipped.
class DiskAdmission {
 public:
  // In bytes a second. Zero is no limit.
  void set_limit(uint64_t limit) { limit_ = static_cast<double>(limit); }

  // If so, it is charged to the limit. `backlog` is how full the line of writes is, from 0 to 1.
  [[nodiscard]] bool admit(const DiskCandidate& candidate, double backlog, Time now);

 private:
  double limit_ = 0;
  double debt_ = 0;  // The bytes that have been admitted ahead of the limit.
  Time debt_as_of_;
};

}  // namespace poolkv::owner
