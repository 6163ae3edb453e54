#pragma once

#include <absl/container/btree_map.h>

#include "master/core/membership/fleet_state.h"
#include "master/core/shard_leader/serving_leases.h"

namespace poolkv::master {

// See protocol::Fill::is_stuck.
bool is_stuck(const Roster& roster, const ServingLeases& leases, Incarnation owner);

// What a leader makes of the owners that have been told to stop. See
// journal/bugs/K3-drains-evict.md.
class Departures {
 public:
  Departures(const Roster& roster, const FleetState& fleet, const ServingLeases& leases)
      : roster_(roster), fleet_(fleet), leases_(leases) {}

  void review(Time now);

  // Most stops are restarts. So an owner is *expected back*, with all its room, while it stops and
  // for as long afterwards as a restart may take. One that an operator drains is not.
  bool is_expected_back(Incarnation owner) const;

  // If stopping owners are stuck and none is expected back, only they can free each other. They
  // make way for the oldest, which can count on all the rest. Zero at other times.
  Incarnation next_to_free() const { return next_to_free_; }

 private:
  const Roster& roster_;
  const FleetState& fleet_;
  const ServingLeases& leases_;
  Time now_;
  absl::btree_map<Incarnation, Time> expected_until_;
  Incarnation next_to_free_{};
};

}  // namespace poolkv::master
