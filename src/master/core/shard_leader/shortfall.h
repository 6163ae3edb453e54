#pragma once

#include "master/core/shard_leader/serving_leases.h"
#include "master/core/shard_leader/zone_spread.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// How many of a shard's values are short of copies, or of zones. The state counts only each owner's
// copies, and a value may lack several. So while any may lack one, this walks the records in paced
// laps.
class Shortfall {
 public:
  Shortfall(const ShardState& state, const ServingLeases& leases, Time now)
      : state_(state), leases_(leases), began_(now), zones_(state.roster()) {
    zones_.review();
  }

  void step(Time now);
  void on_record_changed(const Digest& key);

  // Zero exactly when no copy is missing. Otherwise it may be a lap behind.
  uint64_t values() const;
  // Whether the last step found no copy missing, under the roster that is in force now.
  bool is_none() const { return whole_under_ == state_.roster().version; }
  // Whether a whole lap under that roster found a usable copy of every value.
  bool leaves_all_readable() const { return last_lap_.readable_under == state_.roster().version; }
  // The holders that have their leases, but whose copies do not count: they are cut off from the
  // other owners, or their disks do not read. A record does not say in which tier a copy lies.
  // Sorted.
  std::span<const Incarnation> stranded() const { return stranded_; }

  // Never too few: all values until a lap has counted them under the present zones.
  uint64_t in_one_zone() const;
  // As of the last lap.
  bool could_any_be_wider() const { return last_lap_.could_be_wider > 0; }
  const ZoneSpread& zones() const { return zones_; }

 private:
  struct Counts {
    uint64_t degraded = 0;
    uint64_t in_one_zone = 0;
    uint64_t could_be_wider = 0;
    bool has_present_zones = false;
    std::optional<LogIndex> readable_under;
  };

  // False if some holder has yet to tell this leader of its disk.
  bool find_stranded();
  uint64_t unusable_copies() const;
  bool may_lack_zones() const;
  void count(const protocol::Holders& holders);

  const ShardState& state_;
  const ServingLeases& leases_;
  Time began_;
  ZoneSpread zones_;
  std::vector<Incarnation> stranded_;
  std::vector<Incarnation> uncounted_;  // With those that are mending, and need no repairs.
  std::optional<LogIndex> whole_under_;
  bool is_lap_owed_ = true;  // Copies may have come to share a zone since this one began.
  size_t next_page_ = 0;
  Counts this_lap_;
  Counts last_lap_;
};

}  // namespace poolkv::master
