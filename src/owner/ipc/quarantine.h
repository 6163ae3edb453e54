#pragma once

#include <optional>

#include "base/clock.h"
#include "pool/lease_table.h"

namespace poolkv::owner {

// A worker that is killed cannot end its devices' writes to its slots in place. Their rooms stay
// out of use, or such a write would become part of another value. The keeper holds the lease table
// meanwhile, so an owner that restarts begins the quarantine again.
class Quarantine {
 public:
  // After so long Linux aborts a drive's command. A GPU's or a NIC's work ends with its process's
  // files.
  static constexpr Duration kLength = 30s;

  // For a worker that has died. It is over at once if there is no need.
  void begin(pool::LeaseTable& leases, std::span<const SlotId> reserved, Time now) {
    end_ = leases.keep_only_writes(reserved) ? now + kLength : now;
  }
  bool has_begun() const { return end_.has_value(); }
  bool is_over(Time now) const { return end_ && now >= *end_; }

 private:
  std::optional<Time> end_;
};

}  // namespace poolkv::owner
