#include "master/core/membership/roster.h"

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::master {

using protocol::Holders;
using protocol::named;
using protocol::names;

void Roster::leave_out_after(Incarnation last) {
  newest = std::min(newest, last);
  std::erase_if(entries, [&](const Entry& entry) { return entry.incarnation > last; });
}

Roster::Namespace Roster::namespace_with(protocol::NamespaceId id) const {
  return raw(id) < namespaces->size() ? (*namespaces)[raw(id)] : Namespace{};
}

bool Roster::clears_since(const Roster& earlier, protocol::NamespaceId id) const {
  return namespace_with(id).cleared_at > earlier.namespace_with(id).cleared_at;
}

const Roster::Entry* Roster::find(Incarnation owner) const {
  if (entries.empty() || owner < entries.front().incarnation ||
      owner > entries.back().incarnation) {
    return nullptr;
  }
  // Incarnations are numbered in a row, so only the gaps that fences left need searching.
  // Only in a roster that is out of order could the search end before it begins.
  const size_t last = entries.size() - 1;
  const size_t from = last - std::min<size_t>(last, raw(entries.back().incarnation) - raw(owner));
  const size_t to = std::min<size_t>(last, raw(owner) - raw(entries.front().incarnation));
  // Owners come in no order, so a search that branched would mispredict at every other step.
  const Entry* found = &entries[from];
  for (size_t count = std::max(to, from) - from + 1; count > 1; count -= count / 2) {
    found += found[count / 2].incarnation <= owner ? count / 2 : 0;
  }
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
  return is_fenced(owner) && (!heir_of(owner) || !enforced(Safeguard::kAwaitHeirs));
}

bool Roster::is_draining(Incarnation owner) const {
  const Entry* entry = find(owner);
  return entry != nullptr && entry->state == protocol::OwnerState::kDraining;
}

bool Roster::is_shutting_down(Incarnation owner) const {
  return is_draining(owner) && *find(owner)->pool == Pool::kAwaitsSuccessor;
}

std::optional<Incarnation> Roster::heir_of(Incarnation owner) const {
  const auto found = std::ranges::lower_bound(*awaited, owner, {}, &Awaited::incarnation);
  if (found != awaited->end() && found->incarnation == owner) {
    return found->heir;
  }
  for (const Unlisted& runs : *unlisted) {
    if (runs.may_have(owner) && is_fenced(owner)) {
      return runs.heir;
    }
  }
  return std::nullopt;
}

std::optional<Incarnation> Roster::predecessor_of(Incarnation heir) const {
  const auto found = std::ranges::find(*awaited, heir, &Awaited::heir);
  return found != awaited->end() ? std::optional(found->incarnation) : std::nullopt;
}

const Roster::Entry* Roster::keeper_of(Incarnation holder) const {
  return find(heir_of(holder).value_or(holder));
}

bool Roster::keeps_its_copies(Incarnation holder) const {
  const Entry* keeper = keeper_of(holder);
  return keeper != nullptr &&
         (keeper->state == protocol::OwnerState::kLive || *keeper->pool == Pool::kAwaitsSuccessor ||
          (*keeper->pool == Pool::kKept && enforced(Safeguard::kSpareSilentCopies)));
}

Duration Roster::patience_with(Incarnation holder) const {
  const Entry* keeper = keeper_of(holder);
  if (keeper == nullptr) {
    return {};
  }
  if (keeper->state != protocol::OwnerState::kSilent || *keeper->pool == Pool::kAwaitsSuccessor) {
    return protocol::kRepairAfterRestart;
  }
  return *keeper->pool == Pool::kKept ? protocol::kRepairAfterCrash : protocol::kRepairAfter;
}

void Roster::hide_fenced(std::span<Incarnation> owners) const {
  std::ranges::replace_if(
      owners, [&](Incarnation owner) { return owner != Incarnation{} && is_fenced(owner); },
      protocol::kVacancy);
}

size_t Roster::usable_copies(const Holders& holders, std::span<const Incarnation> stranded) const {
  Holders usable{};
  size_t count = 0;
  for (const Incarnation holder : named(holders)) {
    if (!is_away(holder) && !std::ranges::binary_search(stranded, holder) &&
        !is_doubled(usable, holder)) {
      usable[count++] = holder;
    }
  }
  return count;
}

bool Roster::is_doubled(const Holders& holders, Incarnation holder) const {
  const std::span earlier(named(holders).begin(), std::ranges::find(named(holders), holder));
  if (earlier.empty() || *format < Format::k12 || !enforced(Safeguard::kCountMachines)) {
    return false;
  }
  const Entry* own = find(holder);
  return own != nullptr && std::ranges::any_of(earlier, [&](Incarnation other) {
           const Entry* entry = find(other);
           return entry != nullptr && entry->machine == own->machine;
         });
}

bool Roster::has_other_machines_than(const Roster& earlier) const {
  return std::ranges::any_of(earlier.entries, [&](const Entry& before) {
    const Entry* now = find(before.incarnation);
    return now != nullptr && now->machine != before.machine;
  });
}

bool Roster::is_degraded(const Holders& holders) const {
  return usable_copies(holders) < named(holders).size();
}

bool Roster::is_lost(const Holders& holders) const {
  return std::ranges::all_of(named(holders), [&](Incarnation owner) { return is_gone(owner); });
}

bool Roster::is_last_holder(const Holders& holders, Incarnation holder) const {
  const auto has_none = [&](Incarnation one) { return one == holder || is_gone(one); };
  return names(holders, holder) && std::ranges::all_of(named(holders), has_none);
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
    const bool is_own =
        enforced(Safeguard::kReclaimOwnPlace) ? heir_of(holder) == heir : is_fenced(holder);
    if (is_own) {
      return holder;
    }
  }
  // Several crash loops may span one run.
  for (const Incarnation holder : named(holders)) {
    const auto may_be_own = [&](const Unlisted& runs) {
      return runs.heir == heir && runs.may_have(holder);
    };
    if (std::ranges::any_of(*unlisted, may_be_own) && is_fenced(holder) &&
        !std::ranges::binary_search(*awaited, holder, {}, &Awaited::incarnation)) {
      return holder;
    }
  }
  return std::nullopt;
}

}  // namespace poolkv::master
