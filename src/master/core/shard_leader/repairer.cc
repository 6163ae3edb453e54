#include "master/core/shard_leader/repairer.h"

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

}  // namespace

void Repairer::review_owners(Time now) {
  const Roster& roster = state_.roster();
  absl::erase_if(silent_since_, [&](const auto& silent) {
    return !roster.is_away(silent.first) || roster.is_fenced(silent.first);
  });
  going_.clear();
  for (const auto& [owner, count] : state_.copies()) {
    const Roster::Entry* entry = roster.find(owner);
    if (entry != nullptr && entry->state == OwnerState::kSilent) {
      if (now - silent_since_.try_emplace(owner, now).first->second >= protocol::kRepairAfter) {
        going_.push_back(owner);
      }
    } else if (entry != nullptr ? entry->state == OwnerState::kDraining : roster.is_fenced(owner)) {
      going_.push_back(owner);
    }
  }
  std::ranges::sort(going_);
  absl::erase_if(under_way_, [&](const auto& repair) { return now >= repair.second; });
  if (going_.empty()) {
    next_page_ = 0;
    pinned_lap_ = true;
    found_.clear();
  }
}

void Repairer::step(Time now) {
  if (going_.empty()) {
    return;
  }
  if (found_.empty() && now >= rest_until_) {
    rest_until_ = now + kRestBetweenSteps;
    for (int page = 0; page < kPagesPerStep && rest_until_ <= now + kRestBetweenSteps; ++page) {
      scan_next_page(now);
    }
    std::ranges::reverse(found_);
  }
  while (!found_.empty() && under_way_.size() < kMostUnderWay) {
    repair(found_.back(), now);
    found_.pop_back();
  }
}

void Repairer::scan_next_page(Time now) {
  for (const Record& record : state_.records().page(next_page_)) {
    if (record.pinned == pinned_lap_ &&
        std::ranges::any_of(named(record.holders), [&](auto holder) { return must_go(holder); })) {
      found_.push_back(record.value.key);
    }
  }
  if (++next_page_ == state_.records().page_count()) {
    next_page_ = 0;
    pinned_lap_ = !pinned_lap_;
    if (pinned_lap_) {
      rest_until_ = now + kRestBetweenLaps;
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
      const bool is_due = must_go(holder) && roster.is_away(holder) == away;
      if (const auto target = is_due ? choose_target(*record, holder) : std::nullopt) {
        leases_.send(*target, protocol::Repair{*record, holder});
        under_way_[key] = now + kRepairTimeout;
        return;
      }
    }
  }
}

std::optional<Incarnation> Repairer::choose_target(const Record& record, Incarnation replaces) {
  // Any of the first few that can take it, from a random start, in proportion to their pools.
  constexpr int kEnoughCandidates = 8;
  const Roster& roster = state_.roster();
  const uint64_t start = context_.random.next() >> 1;
  std::optional<Incarnation> chosen;
  uint64_t total_bytes = 0;
  int candidates = 0;
  for (size_t i = 0; i < roster.entries.size() && candidates < kEnoughCandidates; ++i) {
    const Roster::Entry& entry = roster.entries[(start + i) % roster.entries.size()];
    if (entry.state != OwnerState::kLive || !leases_.is_open(entry.incarnation) ||
        !roster.can_replace(record.holders, replaces, entry.incarnation)) {
      continue;
    }
    const auto identity = context_.fleet.identity_of(entry.incarnation);
    if (!identity) {
      continue;
    }
    ++candidates;
    total_bytes += identity->pool_bytes;
    if (context_.random.fraction() * static_cast<double>(total_bytes) <=
        static_cast<double>(identity->pool_bytes)) {
      chosen = entry.incarnation;
    }
  }
  return chosen;
}

}  // namespace poolkv::master
