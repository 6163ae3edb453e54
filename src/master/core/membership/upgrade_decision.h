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

// Once that is committed. A fleet from before kOldestPeerFormat admits no owner until it has risen,
// so it waits for nobody. Only a node of release 0.3 that is heard keeps it from the newest format.
inline Format format_to_rise_to(protocol::FormatStatus status) {
  if (status.fleet < kOldestPeerFormat) {
    const auto is_unheard = [](const protocol::NodeFormat& node) { return !node.is_linked; };
    std::erase_if(status.masters, is_unheard);
    std::erase_if(status.owners, is_unheard);
  }
  return obstacles_to(kNewestFormat, status).empty() ? kNewestFormat : kOldestPeerFormat;
}

}  // namespace poolkv::master
