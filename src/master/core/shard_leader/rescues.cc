#include "master/core/shard_leader/rescues.h"

namespace poolkv::master {

namespace {

// Until then no save can replace the value.
constexpr Duration kLongestRescue = 3s;
constexpr Duration kTimeForACache = 500ms;

}  // namespace

void Rescues::on_disown(const protocol::Disown& disown, Time now) {
  const std::optional record = state_.records().find(disown.key);
  if (!record || !protocol::names(record->holders, disown.id.writer) ||
      grants_.caches(disown.key).empty()) {
    propose_(disown);
    return;
  }
  Case& open = cases_.try_emplace(disown.key, Case{.ends = now + kLongestRescue}).first->second;
  if (std::ranges::count(open.disowns, disown.id, &protocol::Disown::id) > 0) {
    return;
  }
  if (open.disowns.size() < protocol::kMaxReplicas) {
    open.disowns.push_back(disown);
    advance(disown.key, now);
  } else {
    propose_(disown);
  }
}

void Rescues::on_declined(const Digest& key, Incarnation owner, Time now) {
  if (const auto found = cases_.find(key); found != cases_.end() && !found->second.asked.empty() &&
                                           found->second.asked.back() == owner) {
    found->second.next_question = now;
    advance(key, now);
  }
}

void Rescues::on_applied(const Effect& effect, Time now) {
  const auto found = cases_.find(*effect.key);
  if (found == cases_.end()) {
    return;
  }
  if (Case& open = found->second;
      open.is_proposed && effect.decided.id == open.disowns.front().id) {
    open.ends = now;
  }
  advance(*effect.key, now);
}

void Rescues::step(Time now) {
  for (auto next = cases_.begin(); next != cases_.end();) {
    const Digest key = (next++)->first;
    advance(key, now);
  }
}

void Rescues::advance(const Digest& key, Time now) {
  Case& open = cases_.at(key);
  if (open.is_proposed && now >= open.ends) {
    open.disowns.erase(open.disowns.begin());
    open = {.disowns = std::move(open.disowns), .ends = now + kLongestRescue};
  }
  if (open.disowns.empty()) {
    cases_.erase(key);
  } else if (!open.is_proposed && !awaits_a_cache(open, now)) {
    open.is_proposed = true;
    open.ends = now + kLongestRescue;
    propose_(open.disowns.front());
  }
}

bool Rescues::awaits_a_cache(Case& open, Time now) {
  const protocol::Disown& disown = open.disowns.front();
  const std::optional record = state_.records().find(disown.key);
  if (now >= open.ends || !record || record->value.id != disown.value ||
      !state_.roster().is_last_holder(record->holders, disown.id.writer)) {
    return false;
  }
  if (now < open.next_question) {
    return true;
  }
  for (const Incarnation cache : grants_.caches(disown.key)) {
    if (std::ranges::count(open.asked, cache) == 0 && ask(cache, *record, disown.id.writer)) {
      open.asked.push_back(cache);
      open.next_question = now + kTimeForACache;
      return true;
    }
  }
  return false;
}

// In the disowner's own place only if there is no other, since its Disown tells of the bad copy.
bool Rescues::ask(Incarnation cache, const protocol::Record& record, Incarnation disowner) {
  std::optional<Incarnation> place;
  for (const Incarnation holder : protocol::named(record.holders)) {
    if (state_.roster().can_replace(record.holders, holder, cache) &&
        (!place || place == disowner)) {
      place = holder;
    }
  }
  if (!place || !leases_.is_open(cache)) {
    return false;
  }
  leases_.send(cache, protocol::Repair{record, *place, /*is_missing=*/true, kAll});
  return true;
}

}  // namespace poolkv::master
