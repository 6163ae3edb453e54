#include "master/core/roster.h"

namespace poolkv::master {

using protocol::Holders;
using protocol::named;
using protocol::names;

const Roster::Entry* Roster::find(Incarnation owner) const {
  const auto found = std::ranges::lower_bound(entries, owner, {}, &Entry::incarnation);
  return found != entries.end() && found->incarnation == owner ? &*found : nullptr;
}

bool Roster::is_fenced(Incarnation owner) const {
  return owner <= newest && find(owner) == nullptr;
}

bool Roster::is_away(Incarnation owner) const {
  const Entry* entry = find(owner);
  return entry != nullptr ? entry->state == protocol::OwnerState::kSilent : owner <= newest;
}

bool Roster::is_degraded(const Holders& holders) const {
  return std::ranges::any_of(named(holders), [&](Incarnation owner) { return is_away(owner); });
}

bool Roster::is_lost(const Holders& holders) const {
  return std::ranges::all_of(named(holders), [&](Incarnation owner) { return is_fenced(owner); });
}

bool Roster::can_replace(const Holders& holders, Incarnation replaces, Incarnation owner) const {
  const Entry* newcomer = find(owner);
  if (newcomer == nullptr || names(holders, owner) || !names(holders, replaces)) {
    return false;
  }
  return std::ranges::all_of(named(holders), [&](Incarnation holder) {
    if (holder == replaces || is_fenced(holder)) {
      return true;
    }
    const Entry* staying = find(holder);
    return staying != nullptr && staying->machine != newcomer->machine;
  });
}

}  // namespace poolkv::master
