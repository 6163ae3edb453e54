#include "master/core/shard_leader/departures.h"

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::master {

namespace {

// From a fence until every leader has heard of the successor's room.
constexpr Duration kTimeToOfferRoom = 2s;

}  // namespace

bool is_stuck(const Roster& roster, const ServingLeases& leases, Incarnation owner) {
  return roster.is_draining(owner) && leases.is_open(owner) && *leases.fill_of(owner).is_stuck;
}

void Departures::review(Time now) {
  using enum protocol::OwnerState;
  now_ = now;
  for (auto& [owner, until] : expected_until_) {
    until = roster_.is_fenced(owner) ? std::min(until, now + kTimeToOfferRoom) : until;
  }
  absl::erase_if(expected_until_, [&](const auto& expected) {
    return roster_.is_fenced(expected.first) && now >= expected.second;
  });

  bool is_room_coming = false;
  next_to_free_ = {};
  for (const auto& [owner, state, machine, zone, pool] : roster_.entries) {
    if (state == kLive) {
      continue;
    }
    if (*leases_.fill_of(owner).is_retiring) {
      expected_until_[owner] = {};
    } else if (state == kDraining ||
               (!expected_until_.contains(owner) && fleet_.is_leaving(owner))) {
      expected_until_[owner] = now + protocol::kRepairAfterRestart;
    }
    is_room_coming |= state == kSilent && is_expected_back(owner);
    if (next_to_free_ == Incarnation{} && is_stuck(roster_, leases_, owner)) {
      next_to_free_ = owner;
    }
  }
  if (is_room_coming || !enforced(Safeguard::kMakeWayWhenStuck)) {
    next_to_free_ = {};
  }
}

bool Departures::is_expected_back(Incarnation owner) const {
  const auto found = expected_until_.find(owner);
  return found != expected_until_.end() && now_ < found->second &&
         enforced(Safeguard::kExpectStoppedBack);
}

}  // namespace poolkv::master
