#pragma once

#include "base/random.h"
#include "consensus/groups.h"
#include "master/core/apply_queue.h"
#include "master/core/event_feed.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/membership/node_formats.h"
#include "master/core/membership/owner_links.h"
#include "master/core/outbox.h"

namespace poolkv::master {

struct Threading {
  size_t link_threads = 1;
  size_t apply_threads = 1;
  // The consensus thread applies these itself. To wake another would take about as long.
  size_t largest_inline_entry = kKiB;
};

// What the groups of one master share.
struct Context {
  Context(consensus::Groups& groups, uint64_t seed, const Threading& threading,
          std::function<void()> wake_apply_thread)
      : groups(groups),
        random(seed),
        largest_inline_entry(threading.largest_inline_entry),
        apply_queue(threading.apply_threads, std::move(wake_apply_thread)) {}

  // For the consensus thread, but for what FleetState offers to any.
  consensus::Groups& groups;
  Random random;
  FleetState fleet;  // The root's state, as far as it has reached this master.
  Outbox outbox;
  OwnerLinks owners{outbox};
  NodeFormats formats;
  size_t spread_from = 0;  // With fewer owners, one master should lead all shards.

  // For any thread.
  const size_t largest_inline_entry;
  ApplyQueue apply_queue;
  EventFeed events;
  Signal needs_round;  // Some shard's leader has work that should not wait.

  void announce(GroupId group, Term term) { owners.announce({group, term, groups.lineage(group)}); }
  protocol::FormatStatus format_status() const {
    return formats.status(groups.format(), fleet.facts(), owners);
  }
  void publish(const protocol::Event& event) { events.publish(event); }
};

}  // namespace poolkv::master
