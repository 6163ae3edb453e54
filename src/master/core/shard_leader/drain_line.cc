#include "master/core/shard_leader/drain_line.h"

#include "base/sabotage.h"

namespace poolkv::master {

using protocol::OwnerState;

namespace {

constexpr Duration kStuckAfter = 10s;
// A pin that has moved may be missing from both owners' figures for a while.
constexpr Duration kTimeToHearAll = 2s;

}  // namespace

void DrainLine::review(const Roster& roster, Time now) {
  waiting_.clear();
  const std::vector<Drain> drains = drains_in_order(roster);
  const uint64_t room = drains.empty() ? 0 : room_for_pins(roster);
  find_hopeless(roster, drains, room, now);
  if (enforced(Safeguard::kHearDrainsFirst)) {
    find_unheard(roster, now);
  }
  if (drains.size() < 2) {
    first_ = {};
    return;
  }
  // If the first does not fit, no other does. If it fits and does not move, it holds nobody up.
  if (std::exchange(first_, drains.front()) != drains.front() || first_.pinned_bytes >= room) {
    stuck_at_ = now + kStuckAfter;
  }
  if (now >= stuck_at_) {
    return;
  }
  uint64_t wanted = 0;
  for (const Drain& drain : drains) {
    wanted += drain.pinned_bytes;
    // Only half, since the figures of the room may be older than those of the pins that took it.
    if (drain != first_ && wanted > room / 2) {
      waiting_.push_back(drain.owner);
    }
  }
}

void DrainLine::find_hopeless(const Roster& roster, const std::vector<Drain>& drains, uint64_t room,
                              Time now) {
  if (drains.empty() && hopeless_.empty()) {
    return;
  }
  const std::vector<Incarnation> overdue = leases_.overdue(now);
  const auto is_heard = [&](Incarnation owner) {
    return leases_.is_open(owner) && !std::ranges::binary_search(overdue, owner);
  };
  std::erase_if(hopeless_, [&](const auto& hopeless) {
    const auto& [owner, verdict] = hopeless;
    const bool is_final = verdict.last - verdict.first >= kTimeToHearAll && !is_heard(owner) &&
                          departures_.is_expected_back(owner);
    return now >= verdict.last + kTimeToHearAll && !is_final;
  });
  uint64_t room_of_stuck = 0;
  for (const Roster::Entry& entry : roster.entries) {
    room_of_stuck +=
        entry.state == OwnerState::kDraining && is_stuck(roster, leases_, entry.incarnation)
            ? room_of(entry.incarnation)
            : 0;
  }
  for (const Drain& drain : drains) {
    const uint64_t more =
        is_stuck(roster, leases_, drain.owner) ? room_of_stuck - room_of(drain.owner) : 0;
    if (drain.pinned_bytes > room + more && is_heard(drain.owner)) {
      hopeless_.try_emplace(drain.owner, Verdict{now}).first->second.last = now;
    }
  }
}

// This leader may lack a drain's figures, or have only those from before its latest pins.
void DrainLine::find_unheard(const Roster& roster, Time now) {
  std::erase_if(unheard_until_, [&](const auto& unheard) { return now >= unheard.second; });
  const std::set<Incarnation> known = std::exchange(known_drains_, {});
  for (const auto& [owner, state, machine, zone, pool] : roster.entries) {
    if (state != OwnerState::kDraining) {
      continue;
    }
    known_drains_.insert(owner);
    if (!known.contains(owner) || !leases_.has_epoch(owner)) {
      unheard_until_[owner] = now + kTimeToHearAll;
    }
  }
}

std::vector<DrainLine::Drain> DrainLine::drains_in_order(const Roster& roster) const {
  std::vector<Drain> drains;
  for (const auto& [owner, state, machine, zone, pool] : roster.entries) {
    const protocol::Fill fill = leases_.fill_of(owner);
    const Percent to_move = roster.is_shutting_down(owner) ? fill.pinned : fill.saved;
    if (state == OwnerState::kDraining && to_move > 0) {
      drains.push_back({part_of_pool(owner, fill.pinned), part_of_pool(owner, to_move), owner});
    }
  }
  std::ranges::sort(drains);
  return drains;
}

uint64_t DrainLine::room_for_pins(const Roster& roster) const {
  uint64_t room = 0;
  for (const auto& [owner, state, machine, zone, pool] : roster.entries) {
    if (state == OwnerState::kLive && leases_.is_open(owner)) {
      room += room_of(owner);
    }
  }
  return room;
}

uint64_t DrainLine::room_of(Incarnation owner) const {
  return part_of_pool(owner, kAll - leases_.fill_of(owner).pinned);
}

uint64_t DrainLine::part_of_pool(Incarnation owner, Percent share) const {
  const auto identity = fleet_.identity_of(owner);
  return identity ? identity->pool_bytes / kAll * share : 0;
}

}  // namespace poolkv::master
