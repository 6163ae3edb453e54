#pragma once

#include "base/ticker.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/quotas/pin_ledger.h"

namespace poolkv::master {

// What the root's leader does for quotas. Only the quotas, and who may hold grants, are replicated.
class QuotaKeeper {
 public:
  QuotaKeeper(const FleetState& fleet, Time now) : fleet_(fleet), began_(now), pins_(now) {}

  bool wants_usage() const;
  void take(FleetUsage usage, bool has_heard_every_claimant, Time now);

  protocol::QuotaPlan plan() const;
  protocol::PinVerdicts decide(const protocol::ClaimPins& request, Time now);
  // Empty unless the list should change. The caller must propose it.
  std::optional<PinClaimants> claimants_to_propose(Time now);

 private:
  const FleetState& fleet_;
  Time began_;
  FleetUsage usage_;
  bool has_usage_ = false;
  PinLedger pins_;
  PinClaimants proposed_;      // The latest, which may have yet to commit.
  bool has_stranger_ = false;  // An owner that is not listed has asked.
  Ticker prunings_{500ms};
};

}  // namespace poolkv::master
