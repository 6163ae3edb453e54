// How quotas are kept. The root's leader counts what each namespace takes up. It tells the owners,
// which evict by that, and it admits each pin that falls under a quota. A shard refuses such a
// pin without a grant.
#pragma once

#include <vector>

#include "base/percent.h"
#include "protocol/usage.h"

namespace poolkv::protocol {

inline bool has_quota(const Namespace& space) {
  return space.quota != kNoQuota || space.pin_quota != kNoQuota;
}

struct QuotaChange {
  bool sets_quota = false;
  uint64_t quota = 0;
  bool sets_pin_quota = false;
  uint64_t pin_quota = 0;

  bool operator==(const QuotaChange&) const = default;
};

// A hint for eviction. It lists the namespaces that have a quota for their values.
struct QuotaPlan {
  struct Use {
    NamespaceId space{};
    uint64_t quota = 0;
    uint64_t charged_bytes = 0;
  };

  bool is_known = false;    // A new leader has yet to count, and the last plan stands.
  uint64_t pool_bytes = 0;  // Of all owners.
  std::vector<Use> uses;
};

// A pool with more pins than this has too little left for all else. Only missing copies go beyond.
inline constexpr Percent kCrowdedWithPins = 80;

// An owner holds no new pin once its pins take so much of its pool.
struct PinAllowance {
  bool is_known = false;  // Otherwise the last one stands.
  uint64_t bytes = UINT64_MAX;
};

// From an owner to the root's leader: its undecided puts that would pin under a quota, oldest
// first. Each message replaces the last, so any may be lost. Answered with PinVerdicts.
struct ClaimPins {
  static constexpr Format kSince = Format::k11;
  static constexpr size_t kMostClaims = 4096;

  struct Claim {
    uint64_t number = 0;
    NamespaceId space{};
    uint32_t size = 0;
    bool is_granted = false;  // Perhaps by an earlier leader.
  };

  Incarnation owner{};
  std::vector<Claim> claims;
};

// A claim that is in neither list depends on others that are under way.
struct PinVerdicts {
  static constexpr Format kSince = Format::k11;

  std::vector<uint64_t> granted;
  std::vector<uint64_t> refused;
};

}  // namespace poolkv::protocol
