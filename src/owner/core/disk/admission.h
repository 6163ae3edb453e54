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

// Chooses what is written when the write limit or the drives' speed does not allow for all.
// `pressure` is the share of the write line, or of the limit's burst, that is used up. All are
// admitted up to a half, and none from 1 on.
//
// A value outlives memory only if all its holders have written it, and is of use only with the rest
// of its chain. So each chain has a lot, which is the same on every owner, and those with the
// highest lots are skipped.
bool is_admitted(const DiskCandidate& candidate, double pressure);

// The bytes that one drive has been written ahead of its limit.
class WriteDebt {
 public:
  // In bytes a second. Zero is no limit.
  void set_limit(uint64_t limit) { limit_ = static_cast<double>(limit); }
  void add(uint32_t value_size, Time now);
  // The share of the burst that would be used up after so many further bytes.
  double pressure(uint64_t further_bytes, Time now) const;

 private:
  double bytes_at(Time now) const;

  double limit_ = 0;
  double bytes_ = 0;
  Time as_of_;
};

}  // namespace poolkv::owner
