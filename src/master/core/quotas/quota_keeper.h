#pragma once

#include "master/core/membership/fleet_state.h"
#include "master/core/quotas/pin_ledger.h"

namespace poolkv::master {

// What the root's leader does for quotas. Only the quotas themselves are replicated.
class QuotaKeeper {
 public:
  QuotaKeeper(const FleetState& fleet, Time now) : fleet_(fleet), began_(now), pins_(now) {}

  bool wants_usage() const;
  void take(FleetUsage usage, bool has_heard_every_owner, Time now);

  protocol::QuotaPlan plan() const;
  protocol::PinVerdicts decide(const protocol::ClaimPins& request, Time now) {
    return pins_.decide(request, *fleet_.facts().namespaces, usage_, now);
  }

 private:
  const FleetState& fleet_;
  Time began_;
  FleetUsage usage_;
  bool has_usage_ = false;
  PinLedger pins_;
};

}  // namespace poolkv::master
