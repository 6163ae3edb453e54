#pragma once

#include <deque>
#include <map>
#include <span>

#include "master/core/quotas/fleet_usage.h"
#include "protocol/quotas.h"

namespace poolkv::master {

// Admits pins, so that all hosts together stay within a quota. A granted claim counts until the
// shards' usage has its outcome. The ledger lives with the root's leader and is not replicated: the
// owners tell a new leader what they were granted.
class PinLedger {
 public:
  explicit PinLedger(Time now) : opened_(now), last_missed_owner_(now) {}

  // `usage` is the latest that `settle` was given.
  protocol::PinVerdicts decide(const protocol::ClaimPins& request,
                               std::span<const protocol::Namespace> namespaces,
                               const FleetUsage& usage, Time now);
  // Some owner has yet to reach this leader, and may still use an earlier one's grants.
  void miss_owner(Time now) { last_missed_owner_ = now; }
  void settle(const FleetUsage& usage, Time now);

  bool knows_all_grants() const { return knows_all_grants_; }
  // Those that have claims, or have just had some and may soon have more. Sorted.
  std::vector<Incarnation> claimants(Time now) const;

 private:
  struct Claim {
    protocol::NamespaceId space{};
    uint64_t bytes = 0;
    Time since;  // When it was made, or when it ended.
    bool is_granted = false;
  };
  using Claims = std::map<uint64_t, Claim>;

  struct Claimant {
    Time last_heard;
    Claims claims;
  };

  void grant(Claim& claim);
  void end(const Claims& claims, Time now);

  Time opened_;
  Time last_missed_owner_;
  bool knows_all_grants_ = false;
  std::map<Incarnation, Claimant> claimants_;
  std::deque<Claim> ended_;                             // Granted ones, oldest first.
  std::map<protocol::NamespaceId, uint64_t> promised_;  // Those, and the ones under way.
};

}  // namespace poolkv::master
