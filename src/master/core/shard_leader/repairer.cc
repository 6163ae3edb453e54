#include "master/core/shard_leader/repairer.h"

#include <numeric>

#include "protocol/timing.h"

namespace poolkv::master {

using protocol::named;
using protocol::OwnerState;
using protocol::Record;

namespace {

constexpr size_t kMostUnderWay = 4;
constexpr int kPagesPerStep = 16;
constexpr Duration kRestBetweenSteps = 1ms;
constexpr Duration kRestBetweenLaps = 200ms;  // What is left may be beyond repair for now.
constexpr Duration kRepairTimeout = 3s;
constexpr Duration kDoubtLasts = 10s;
constexpr Percent kRoomOfAFullPool = 5;  // Less than this comes and goes with every eviction.
constexpr Percent kRoomOfADoubtedOwner = 2;
constexpr Percent kCrowdedWithPins = 80;
constexpr Percent kGapWorthRelief = 10;

}  // namespace

void Repairer::review_owners(Time now) {
  find_going_owners(now);
  crowded_.clear();
  // The repairs that are left may be waiting for the very room that a relief would make.
  const auto is_away = [&](Incarnation owner) { return state_.roster().is_away(owner); };
  const bool is_any_missing = std::ranges::any_of(going_, is_away);
  const bool is_any_draining = !std::ranges::all_of(going_, is_away);
  if ((!is_any_missing || missing_.has_tried_all) && (!is_any_draining || moving_.has_tried_all)) {
    find_crowded_owners();
  }
  set_active(missing_, is_any_missing);
  set_active(moving_, is_any_draining || !crowded_.empty());
  absl::erase_if(doubted_until_, [&](const auto& doubt) { return now >= doubt.second; });
  for (const auto& [key, order] : under_way_) {
    if (now >= order.expires) {
      doubted_until_[order.errand] = now + kDoubtLasts;
    }
  }
  absl::erase_if(under_way_, [&](const auto& repair) { return now >= repair.second.expires; });
}

void Repairer::set_active(Walk& walk, bool is_active) {
  if (!is_active) {
    walk = {.is_for_missing = walk.is_for_missing};
  }
  walk.is_active = is_active;
}

void Repairer::find_going_owners(Time now) {
  const Roster& roster = state_.roster();
  absl::erase_if(away_since_, [&](const auto& away) {
    return !roster.is_away(away.first) || !state_.copies().contains(away.first);
  });
  drain_line_.review(roster, now);
  const std::vector<Incarnation> before = std::exchange(going_, {});
  for (const auto& [owner, count] : state_.copies()) {
    const Roster::Entry* entry = roster.find(owner);
    if (roster.is_away(owner)) {
      if (now - away_since_.try_emplace(owner, now).first->second >= roster.patience_with(owner)) {
        going_.push_back(owner);
      }
    } else if (entry != nullptr && entry->state == OwnerState::kDraining) {
      going_.push_back(owner);
    }
  }
  std::erase_if(going_, [&](Incarnation owner) { return drain_line_.must_wait(owner); });
  std::ranges::sort(going_);
  if (!std::ranges::includes(before, going_)) {
    missing_.has_tried_all = moving_.has_tried_all = false;
  }
}

Repairer::Purpose Repairer::purpose_for(Incarnation holder) const {
  if (state_.roster().is_away(holder)) {
    return Purpose::kRepair;
  }
  return is_crowded(holder) ? Purpose::kRelief : Purpose::kDrain;
}

bool Repairer::is_due(const Record& record, Incarnation holder) const {
  return must_go(holder) || (record.pinned && is_crowded(holder));
}

bool Repairer::can_take_copies(const Roster::Entry& entry) const {
  return entry.state == OwnerState::kLive && leases_.is_open(entry.incarnation);
}

// Evictions even out all other values in time. Pins stay wherever a repair has heaped them.
void Repairer::find_crowded_owners() {
  Percent least = kAll;
  for (const Roster::Entry& entry : state_.roster().entries) {
    if (can_take_copies(entry)) {
      const Percent pinned = leases_.fill_of(entry.incarnation).pinned;
      least = std::min(least, pinned);
      if (pinned > kCrowdedWithPins && state_.copies().contains(entry.incarnation)) {
        crowded_.push_back(entry.incarnation);
      }
    }
  }
  std::erase_if(crowded_, [&](Incarnation owner) {
    return leases_.fill_of(owner).pinned < least + kGapWorthRelief;
  });
}

// Halfway, so that a target never gets as crowded as the holder was, and pins never go round.
Percent Repairer::most_pinned(Incarnation target, Incarnation replaces) const {
  return is_crowded(replaces)
             ? std::midpoint(leases_.fill_of(target).pinned, leases_.fill_of(replaces).pinned)
             : kAll;
}

bool Repairer::is_relief(Incarnation target, uint64_t pool_bytes, uint32_t size,
                         Incarnation replaces) const {
  const Percent pinned = leases_.fill_of(target).pinned;
  return pinned + kGapWorthRelief <= leases_.fill_of(replaces).pinned &&
         pinned + percent_of(size, pool_bytes) <= most_pinned(target, replaces);
}

void Repairer::step(Time now) {
  scan(missing_, now);
  scan(moving_, now);
  while (under_way_.size() < kMostUnderWay && !(missing_.found.empty() && moving_.found.empty())) {
    was_missing_last_ = moving_.found.empty() || (!missing_.found.empty() && !was_missing_last_);
    std::vector<Digest>& found = (was_missing_last_ ? missing_ : moving_).found;
    repair(found.back(), now);
    found.pop_back();
  }
}

void Repairer::on_declined(const Digest& key, Time now) {
  if (const auto order = under_way_.extract(key)) {
    doubted_until_[order.mapped().errand] = now + kDoubtLasts;
  }
}

void Repairer::scan(Walk& walk, Time now) {
  if (!walk.is_active || !walk.found.empty() || now < walk.rest_until) {
    return;
  }
  walk.rest_until = now + kRestBetweenSteps;
  for (int page = 0; page < kPagesPerStep && walk.rest_until <= now + kRestBetweenSteps; ++page) {
    scan_next_page(walk, now);
  }
  std::ranges::reverse(walk.found);
}

void Repairer::scan_next_page(Walk& walk, Time now) {
  for (const Record& record : state_.records().page(walk.next_page)) {
    const auto is_sought = [&](Incarnation holder) {
      return is_due(record, holder) && state_.roster().is_away(holder) == walk.is_for_missing;
    };
    if (record.pinned == walk.pinned_lap && std::ranges::any_of(named(record.holders), is_sought)) {
      walk.found.push_back(record.value.key);
    }
  }
  if (++walk.next_page == state_.records().page_count()) {
    walk.next_page = 0;
    walk.pinned_lap = !walk.pinned_lap || going_.empty();
    if (walk.pinned_lap) {
      walk.has_tried_all = true;
      walk.rest_until = now + kRestBetweenLaps;
    }
  }
}

void Repairer::repair(const Digest& key, Time now) {
  const Record* record = state_.records().find(key);
  if (record == nullptr || under_way_.contains(key)) {
    return;
  }
  const Roster& roster = state_.roster();
  if (roster.is_lost(record->holders)) {
    proposals_.add(Lose{key});
    return;
  }
  const auto holders = named(record->holders);
  if (std::ranges::all_of(holders, [&](Incarnation holder) { return roster.is_away(holder); })) {
    return;  // Silence alone never destroys a last copy: one of them may come back.
  }
  // With targets scarce, a copy that is gone matters more than one that is only draining.
  for (const bool away : {true, false}) {
    for (const Incarnation holder : holders) {
      const bool is_next = is_due(*record, holder) && roster.is_away(holder) == away;
      if (const auto target = is_next ? choose_target(*record, holder) : std::nullopt) {
        leases_.send(*target,
                     protocol::Repair{*record, holder, away, most_pinned(*target, holder)});
        under_way_[key] = {{*target, purpose_for(holder)}, now + kRepairTimeout};
        return;
      }
    }
  }
}

std::optional<Incarnation> Repairer::choose_target(const Record& record, Incarnation replaces) {
  // Not neighbours in the roster: those have started together, and are all full or all empty.
  constexpr int kEnoughCandidates = 8;
  const Roster& roster = state_.roster();
  std::vector<Roster::Entry> untried = roster.entries;
  std::optional<Incarnation> chosen;
  double total_weight = 0;
  for (int candidates = 0; !untried.empty() && candidates < kEnoughCandidates; untried.pop_back()) {
    std::swap(untried[random_.below(untried.size())], untried.back());
    const Roster::Entry& entry = untried.back();
    if (!can_take_copies(entry) ||
        !roster.can_replace(record.holders, replaces, entry.incarnation)) {
      continue;
    }
    const auto identity = context_.fleet.identity_of(entry.incarnation);
    if (!identity || (is_crowded(replaces) && !is_relief(entry.incarnation, identity->pool_bytes,
                                                         record.value.size, replaces))) {
      continue;
    }
    ++candidates;
    const double weight =
        weight_of({entry.incarnation, purpose_for(replaces)}, identity->pool_bytes);
    total_weight += weight;
    if (random_.fraction() * total_weight <= weight) {
      chosen = entry.incarnation;
    }
  }
  return chosen;
}

// Steep, so that a rolling restart refills the owners that it has emptied and spares the last ones.
// But the emptiest does not simply win: every shard would pick it, on the same old news.
double Repairer::weight_of(Errand errand, uint64_t pool_bytes) const {
  const double room = doubted_until_.contains(errand)
                          ? kRoomOfADoubtedOwner
                          : std::max(leases_.fill_of(errand.first).room, kRoomOfAFullPool);
  return static_cast<double>(pool_bytes) * room * room * room * room;
}

}  // namespace poolkv::master
