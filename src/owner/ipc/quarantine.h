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

  bool has_begun() const { return end_.has_value(); }
  // For a worker that has died. The first call begins it, if there is any need.
  bool is_over(pool::LeaseTable& leases, Time now) {
    if (!end_) {
      end_ = leases.keep_only_writes() ? now + kLength : now;
    }
    return now >= *end_;
  }

 private:
  std::optional<Time> end_;
};

}  // namespace poolkv::owner
