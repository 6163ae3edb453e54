#include "master/core/membership/roster.h"

#include <map>

#include "base/sabotage.h"

namespace poolkv::master {

using protocol::Holders;
using protocol::named;
using protocol::names;

const Roster::Entry* Roster::find(Incarnation owner) const {
  if (entries.empty() || owner < entries.front().incarnation ||
      owner > entries.back().incarnation) {
    return nullptr;
  }
  // Incarnations are numbered in a row, so only the gaps that fences left need searching.
  const size_t last = entries.size() - 1;
  const size_t from = last - std::min<size_t>(last, raw(entries.back().incarnation) - raw(owner));
  const size_t to = std::min<size_t>(last, raw(owner) - raw(entries.front().incarnation));
  const Entry* found =
      std::ranges::lower_bound(&entries[from], &entries[to], owner, {}, &Entry::incarnation);
  return found->incarnation == owner ? found : nullptr;
}

void Roster::prefetch(Incarnation owner) const {
  if (!entries.empty()) {
    const size_t place = raw(owner) - raw(entries.front().incarnation);
    __builtin_prefetch(&entries[std::min(place, entries.size() - 1)]);
  }
}

bool Roster::is_fenced(Incarnation owner) const {
  return owner == protocol::kVacancy || (owner <= newest && find(owner) == nullptr);
}

bool Roster::is_away(Incarnation owner) const {
  const Entry* entry = find(owner);
  return entry != nullptr ? entry->state == protocol::OwnerState::kSilent : is_fenced(owner);
}

bool Roster::is_gone(Incarnation owner) const {
  return is_fenced(owner) && (heir_of(owner) == Incarnation{} || !enforced(Safeguard::kAwaitHeirs));
}

Incarnation Roster::heir_of(Incarnation owner) const {
  const auto found = std::ranges::lower_bound(awaited, owner, {}, &Awaited::incarnation);
  return found != awaited.end() && found->incarnation == owner ? found->heir : Incarnation{};
}

const Roster::Entry* Roster::keeper_of(Incarnation holder) const {
  const Entry* entry = find(holder);
  return entry != nullptr ? entry : find(heir_of(holder));
}

void Roster::keep_awaiting(const Roster& before,
                           const std::function<bool(Incarnation)>& has_copies) {
  // Of the heirs before. Zero if the wait has ended.
  std::map<Incarnation, Incarnation> successors;
  std::map<Incarnation, Incarnation> left_out;
  for (const auto [earlier, heir] : before.awaited) {
    const Incarnation successor = successors.try_emplace(heir, heir_of(earlier)).first->second;
    for (const Incarnation run : {earlier, heir}) {
      if (successor != Incarnation{} && keeper_of(run) == nullptr && has_copies(run)) {
        left_out[run] = successor;
      }
    }
  }
  for (const auto [run, heir] : left_out) {
    awaited.push_back({run, heir});
  }
  std::ranges::sort(awaited, {}, &Awaited::incarnation);
}

bool Roster::is_degraded(const Holders& holders) const {
  return std::ranges::any_of(named(holders), [&](Incarnation owner) { return is_away(owner); });
}

bool Roster::is_lost(const Holders& holders) const {
  return std::ranges::all_of(named(holders), [&](Incarnation owner) { return is_gone(owner); });
}

bool Roster::can_replace(const Holders& holders, Incarnation replaces, Incarnation owner) const {
  const Entry* newcomer = find(owner);
  if (newcomer == nullptr || names(holders, owner) || !names(holders, replaces)) {
    return false;
  }
  return std::ranges::all_of(named(holders), [&](Incarnation holder) {
    if (holder == replaces || is_gone(holder)) {
      return true;
    }
    const Entry* staying = keeper_of(holder);
    return staying != nullptr && staying->machine != newcomer->machine;
  });
}

std::optional<Incarnation> Roster::place_of_heir(const Holders& holders, Incarnation heir) const {
  for (const Incarnation holder : named(holders)) {
    // The disk may have moved to a machine that has another of the copies.
    if (heir_of(holder) == heir &&
        (can_replace(holders, holder, heir) || !enforced(Safeguard::kReclaimApart))) {
      return holder;
    }
  }
  return std::nullopt;
}

}  // namespace poolkv::master
