#include "master/core/shard_leader/zone_spread.h"

#include <set>

namespace poolkv::master {

using protocol::named;
using protocol::ZoneId;

ZoneSpread::Change ZoneSpread::review() {
  if (std::exchange(reviewed_, roster_.rank()) == roster_.rank()) {
    return Change::kNone;
  }
  std::set<ZoneId> all;
  std::set<ZoneId> live;
  for (const Roster::Entry& entry : roster_.entries) {
    all.insert(*entry.zone);
    if (entry.state == protocol::OwnerState::kLive && *entry.zone != ZoneId::kNone) {
      live.insert(*entry.zone);
    }
  }
  has_owner_without_ = all.erase(ZoneId::kNone) > 0;
  zones_ = all.size();
  live_zones_ = live.size();
  return has_any_holder_moved() ? Change::kOfSomeHoldersZone : Change::kOfRoster;
}

// An heir takes its predecessors' copies into its own zone.
bool ZoneSpread::has_any_holder_moved() {
  std::erase_if(reviewed_zones_, [&](const auto& it) { return !roster_.keeper_of(it.first); });
  for (const Roster::Entry& entry : roster_.entries) {
    reviewed_zones_.emplace(entry.incarnation, *entry.zone);
  }
  bool has_any = false;
  for (auto& [holder, zone] : reviewed_zones_) {
    has_any |= std::exchange(zone, zone_of(holder)) != zone_of(holder);
  }
  return has_any;
}

ZoneId ZoneSpread::zone_of(Incarnation owner) const {
  const Roster::Entry* entry = roster_.keeper_of(owner);
  return entry != nullptr ? *entry->zone : ZoneId::kNone;
}

size_t ZoneSpread::clashes(const protocol::Holders& holders, Incarnation holder,
                           ZoneId zone) const {
  return std::ranges::count_if(named(holders), [&](Incarnation other) {
    return other != holder && clash(zone, zone_of(other), *roster_.oversized_zone);
  });
}

bool ZoneSpread::is_in_one_zone(const protocol::Holders& holders) const {
  const ZoneId first = zone_of(holders.front());
  const auto is_there = [&](Incarnation holder) { return zone_of(holder) == first; };
  return first != ZoneId::kNone && named(holders).size() > 1 &&
         std::ranges::all_of(named(holders).subspan(1), is_there);
}

bool ZoneSpread::could_be_wider(const protocol::Holders& holders) const {
  protocol::Holders earlier{};
  size_t count = 0;
  size_t apart = 0;
  for (const Incarnation holder : named(holders)) {
    apart += clashes(earlier, holder, zone_of(holder)) == 0 ? 1 : 0;
    earlier[count++] = holder;
  }
  return apart < std::min(count, live_zones_);
}

}  // namespace poolkv::master
