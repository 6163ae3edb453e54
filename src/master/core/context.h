#pragma once

#include "base/random.h"
#include "consensus/groups.h"
#include "master/core/event_feed.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/membership/owner_links.h"
#include "master/core/outbox.h"

namespace poolkv::master {

// What the groups of one master share. It is for the consensus thread alone, but for `needs_round`.
struct Context {
  consensus::Groups& groups;
  Random random;
  FleetState fleet;  // The root's state, as far as it has reached this master.
  Outbox outbox;
  OwnerLinks owners{outbox};
  EventFeed events;
  Signal needs_round;  // Some shard's leader has work that should not wait.

  void announce(GroupId group, Term term) { owners.announce({group, term}); }
  void publish(const protocol::Event& event) { events.publish(event, outbox); }
};

}  // namespace poolkv::master
