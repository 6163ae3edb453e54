#pragma once

#include <map>

#include "master/core/membership/roster.h"

namespace poolkv::master {

// How a value's copies lie over the zones of a roster.
class ZoneSpread {
 public:
  explicit ZoneSpread(const Roster& roster) : roster_(roster) {}

  enum class Change { kNone, kOfRoster, kOfSomeHoldersZone };

  // Call it after the roster may have changed.
  Change review();
  bool has_zones() const { return zones_ > 0; }
  bool is_all_one_zone() const { return zones_ == 1 && !has_owner_without_; }

  protocol::ZoneId zone_of(Incarnation owner) const;
  // With how many of the other holders an owner of this zone would clash, in the place of `holder`.
  size_t clashes(const protocol::Holders& holders, Incarnation holder, protocol::ZoneId zone) const;
  // Whether there are several copies, and one zone would take them all.
  bool is_in_one_zone(const protocol::Holders& holders) const;
  // Whether copies clash, though some zone with live owners has none.
  bool could_be_wider(const protocol::Holders& holders) const;

 private:
  bool has_any_holder_moved();

  const Roster& roster_;
  Roster::Rank reviewed_;
  std::map<Incarnation, protocol::ZoneId> reviewed_zones_;
  size_t zones_ = 0;
  size_t live_zones_ = 0;
  bool has_owner_without_ = false;
};

}  // namespace poolkv::master
