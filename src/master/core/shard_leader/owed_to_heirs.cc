#include "master/core/shard_leader/owed_to_heirs.h"

namespace poolkv::master {

void OwedToHeirs::on_new_epoch(Incarnation owner) {
  if (state_.roster().predecessor_of(owner)) {
    told_.erase(owner);
    tell(owner);
  }
}

void OwedToHeirs::on_applied(const Effect& effect) {
  const Roster& roster = state_.roster();
  if (roster.awaited->empty()) {
    return;
  }
  if (effect.ended && effect.ended->pinned) {
    for (const Incarnation holder : protocol::named(effect.ended->holders)) {
      if (const std::optional<Incarnation> heir = roster.heir_of(holder)) {
        tell(heir);
      }
    }
  } else if (told_.contains(effect.dismissed)) {
    tell(effect.dismissed);  // It has handed a copy back, or has become a former holder.
  } else if (const std::optional<Incarnation> heir = roster.heir_of(effect.dismissed);
             heir && state_.records().find(*effect.key)->pinned) {
    tell(heir);
  }
}

void OwedToHeirs::tell(std::optional<Incarnation> only) {
  const Roster& roster = state_.roster();
  std::map<Incarnation, protocol::Owed> all;
  for (const auto& [predecessor, heir] : *roster.awaited) {
    if (heir == only.value_or(heir)) {
      all[heir];
    }
  }
  if (!only) {
    std::erase_if(told_, [&](const auto& told) { return !all.contains(told.first); });
  }
  if (all.empty()) {
    return;
  }
  for (const auto& [holder, copies] : state_.copies()) {
    if (const auto owed = all.find(roster.heir_of(holder).value_or(Incarnation{}));
        owed != all.end()) {
      const PinCount pins = state_.pins_of(holder);
      owed->second.copies += copies;
      owed->second.pins += pins.values;
      owed->second.pinned_bytes += pins.charged_bytes;
    }
  }
  // An heir that has claimed a copy from its pool may itself be the former holder by now, while
  // the row is on a disk that it has not read.
  for (const auto& [former, copies] : state_.handovers().copies()) {
    if (const auto owed = all.find(roster.heir_of(former).value_or(former)); owed != all.end()) {
      owed->second.copies += copies;
    }
  }
  for (const auto& [heir, owed] : all) {
    if (const auto told = told_.find(heir); told == told_.end() || told->second != owed) {
      told_[heir] = owed;
      leases_.send(heir, owed);
    }
  }
}

}  // namespace poolkv::master
