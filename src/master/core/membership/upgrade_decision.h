// The root commits that an upgrade is to be finished before any master raises its format, since a
// raised disk can bring the rise back at any time. See journal/bugs/416-a-refused-finish.md.
//
// That entry is in the old format, and the old programs must keep it too. So it is an order that
// names nobody: every release does nothing but remember its nonce.
#pragma once

#include "base/format_mark.h"
#include "master/core/membership/fleet_state.h"
#include "protocol/upgrade.h"

namespace poolkv::master {

inline protocol::Order upgrade_decision() {
  return {.action = protocol::Action::kDrainOwner, .nonce = mark_of(kNewestFormat)};
}

inline bool has_upgrade_decision(const FleetState::Facts& facts) {
  return std::ranges::count(facts.latest_orders, upgrade_decision().nonce,
                            &protocol::OrderResult::nonce) > 0;
}

// Once that is committed. A fleet from before kOldestPeerFormat has stopped, and waits for nobody.
inline bool may_rise(const protocol::FormatStatus& status) {
  return status.fleet < kOldestPeerFormat || obstacles_to(kNewestFormat, status).empty();
}

}  // namespace poolkv::master
