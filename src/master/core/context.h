#pragma once

#include <set>

#include "base/random.h"
#include "consensus/groups.h"
#include "master/core/event_feed.h"
#include "master/core/membership/fleet_state.h"
#include "protocol/control.h"
#include "protocol/outbox.h"

namespace poolkv::master {

// What the groups of one master share.
struct Context {
  consensus::Groups& groups;
  Random random;
  FleetState fleet;  // The root's state, as far as it has reached this master.
  protocol::Outbox<protocol::FromMaster> outbox;
  std::set<LinkId> owners;
  EventFeed events;
  bool needs_round = false;  // Some shard's leader has work that should not wait.

  protocol::Leading leading(GroupId group, Term term) const {
    return {group, term, fleet_id(fleet.facts().settings)};
  }

  void announce(GroupId group, Term term) {
    for (const LinkId link : owners) {
      outbox.send(link, leading(group, term));
    }
  }

  void publish(const protocol::Event& event) { events.publish(event, outbox); }
};

}  // namespace poolkv::master
