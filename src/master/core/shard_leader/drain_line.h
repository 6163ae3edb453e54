#pragma once

#include <map>
#include <set>

#include "master/core/membership/fleet_state.h"
#include "master/core/shard_leader/departures.h"
#include "master/core/shard_leader/serving_leases.h"

namespace poolkv::master {

// While room for pins is scarce, draining owners take turns, or the room could go to a part of each
// and free none. The one with the fewest pinned bytes is first. Every shard's leader hears the same
// figures, and moves only make that one's smaller, so the leaders agree without a word.
class DrainLine {
 public:
  DrainLine(const FleetState& fleet, const ServingLeases& leases, const Departures& departures)
      : fleet_(fleet), leases_(leases), departures_(departures) {}

  void review(const Roster& roster, Time now);
  bool must_wait(Incarnation owner) const { return std::ranges::count(waiting_, owner) > 0; }
  // Whether its targets could not hold all of that owner's pins, though they held nothing else.
  // That is assumed until its figures are known, and lasts while it is expected back.
  bool is_hopeless(Incarnation owner) const {
    return hopeless_.contains(owner) || unheard_until_.contains(owner);
  }

 private:
  struct Drain {
    uint64_t pinned_bytes = 0;
    uint64_t saved_bytes = 0;  // It keeps its place until these have all moved.
    Incarnation owner{};

    friend auto operator<=>(const Drain&, const Drain&) = default;
  };

  // From when and until when a drain was found hopeless, by figures that were not overdue.
  struct Verdict {
    Time first;
    Time last;
  };

  void find_hopeless(const Roster& roster, const std::vector<Drain>& drains, uint64_t room,
                     Time now);
  void find_unheard(const Roster& roster, Time now);
  std::vector<Drain> drains_in_order(const Roster& roster) const;
  uint64_t room_for_pins(const Roster& roster) const;
  uint64_t room_of(Incarnation owner) const;
  uint64_t part_of_pool(Incarnation owner, Percent share) const;

  const FleetState& fleet_;
  const ServingLeases& leases_;
  const Departures& departures_;
  std::vector<Incarnation> waiting_;
  std::set<Incarnation> known_drains_;
  std::map<Incarnation, Verdict> hopeless_;
  std::map<Incarnation, Time> unheard_until_;
  Drain first_;
  Time stuck_at_;  // Unless the first has moved some more by then.
};

}  // namespace poolkv::master
