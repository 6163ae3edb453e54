// How ShardState changes the holders of a value that lives on. spec/handover.pml checks the rules.
#include "base/sabotage.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

using protocol::EventKind;
using protocol::place_of;
using protocol::Record;
using protocol::RowState;
using protocol::WriteOutcome;

// The new holder's place waits even if its row is durable already, since a Released that is still
// on its way may end that row.
void ShardState::carry_out(const protocol::Adopt& adopt, Effect& effect) {
  decide_once(adopt.id, adopt.key, adopt.floor, effect, [&] {
    const std::optional old = records_.find(adopt.key);
    if (!old || old->value.id != adopt.value ||
        !roster_.can_replace(old->holders, adopt.replaces, adopt.id.writer)) {
      return WriteOutcome::kTimedOut;
    }
    if (*adopt.keeps_former && !roster_.is_gone(adopt.replaces)) {
      handovers_.add_former(adopt.key, adopt.replaces);
      effect.retained = adopt.replaces;
    }
    handovers_.set(adopt.key, place_of(old->holders, adopt.replaces), Handover::Place::kWaiting);
    replace_holder(*old, adopt.replaces, adopt.id.writer, effect);
    effect.event = EventKind::kRepair;
    return WriteOutcome::kApplied;
  });
}

// If it leaves only former holders, a Lose follows.
void ShardState::carry_out(const protocol::Disown& disown, Effect& effect) {
  decide_once(disown.id, disown.key, disown.floor, effect, [&] {
    const Incarnation holder = disown.id.writer;
    const std::optional record = records_.find(disown.key);
    if (!record || record->value.id != disown.value || !protocol::names(record->holders, holder)) {
      return WriteOutcome::kTimedOut;
    }
    if (roster_.is_last_holder(record->holders, holder) && handovers_.find(disown.key) == nullptr) {
      end_value(*record, effect);
      effect.event = EventKind::kLoss;
    } else {
      replace_holder(*record, holder, protocol::kVacancy, effect);
      effect.event = EventKind::kBadCopy;
    }
    return WriteOutcome::kApplied;
  });
}

// A former holder may have become a holder since it said that it has no row. It then keeps its
// place.
void ShardState::carry_out(const protocol::RowReport& report, Effect& effect) {
  const std::optional record = records_.find(report.key);
  if (!record || record->value.id != report.value) {
    return;
  }
  if (report.state == RowState::kMissing) {
    handovers_.drop_former(report.key, report.sender);
    return;
  }
  const Handover* handover = handovers_.find(report.key);
  if (handover == nullptr || !handover->is_news(*record, report)) {
    return;
  }
  handovers_.set(report.key, place_of(record->holders, report.sender), Handover::Place::kSettled);
  if (!handover->is_waiting() || !enforced(Safeguard::kAwaitEveryPlace)) {
    release_formers(record->value, effect);
  }
}

void ShardState::carry_out(const Inherit& claim, Effect& effect) {
  effect.key = claim.key;
  const std::optional record = records_.find(claim.key);
  const bool is_current =
      record && (record->value.id == claim.value || !enforced(Safeguard::kReclaimOwnValue));
  if (is_current && protocol::names(record->holders, claim.heir)) {
    effect.asker = claim.heir;
  } else if (const auto place =
                 is_current ? roster_.place_of_heir(record->holders, claim.heir) : std::nullopt;
             place && !must_wait(claim)) {
    replace_holder(*record, *place, claim.heir, effect);
    effect.asker = claim.heir;
  } else if (is_current && !place && claim_as_former(claim)) {
    effect.retained = claim.heir;
  } else {
    effect.refused = claim;
  }
  effect.is_claimed = effect.asker == claim.heir;
}

bool ShardState::must_wait(const Inherit& claim) const {
  const std::optional record =
      *roster_.format < Format::k12 ? records_.find(claim.key) : std::nullopt;
  if (!record || record->value.id != claim.value) {
    return false;
  }
  const std::optional<Incarnation> place = roster_.place_of_heir(record->holders, claim.heir);
  return place && !protocol::names(record->holders, claim.heir) &&
         !roster_.can_replace(record->holders, *place, claim.heir);
}

// Whether the claimant is a former holder now.
bool ShardState::claim_as_former(const Inherit& claim) {
  const Handover* handover = handovers_.find(claim.key);
  if (handover == nullptr) {
    return false;
  }
  const auto predecessor = std::ranges::find_if(handover->formers, [&](Incarnation former) {
    return roster_.place_of_heir({former}, claim.heir).has_value();
  });
  if (predecessor != handover->formers.end() && enforced(Safeguard::kInheritAsFormer)) {
    const Incarnation succeeded = *predecessor;
    handovers_.add_former(claim.key, claim.heir);
    handovers_.drop_former(claim.key, succeeded);
  }
  return handovers_.is_former(claim.key, claim.heir);
}

void ShardState::carry_out(const Lose& lose, Effect& effect) {
  effect.key = lose.key;
  const std::optional record = records_.find(lose.key);
  if (!record || !roster_.is_lost(record->holders)) {
    return;
  }
  if (handovers_.find(lose.key) != nullptr && enforced(Safeguard::kFallBackToFormers)) {
    fall_back(lose.key, effect);
  } else {
    end_value(*record, effect);
    effect.event = EventKind::kLoss;
  }
}

// Their places wait, for the sake of any former holders that find none.
void ShardState::fall_back(const Digest& key, Effect& effect) {
  const std::vector<Incarnation> formers = handovers_.find(key)->formers;
  const protocol::Holders gone = records_.find(key)->holders;
  for (size_t place = 0; place < std::min(formers.size(), protocol::named(gone).size()); ++place) {
    handovers_.set(key, place, Handover::Place::kWaiting);
    replace_holder(*records_.find(key), gone[place], formers[place], effect);
  }
  effect.asker = formers.front();
  effect.is_claimed = true;
}

// The awaited holder stays a former one, since its disk may yet be read.
void ShardState::carry_out(const Reinstate& reinstate, Effect& effect) {
  const auto& [key, former, awaited] = reinstate;
  effect.key = key;
  const std::optional record = records_.find(key);
  if (!record || !handovers_.is_former(key, former) || !roster_.heir_of(awaited) ||
      !roster_.can_replace(record->holders, awaited, former) ||
      !enforced(Safeguard::kReinstateFormers)) {
    return;
  }
  handovers_.add_former(key, awaited);
  handovers_.set(key, place_of(record->holders, awaited), Handover::Place::kWaiting);
  replace_holder(*record, awaited, former, effect);
  effect.asker = former;
  effect.is_claimed = true;
}

void ShardState::release_formers(const protocol::Value& value, Effect& effect) {
  for (const Incarnation former : handovers_.end(value.key)) {
    effect.released.emplace_back(former, protocol::Released{value.key, value.id});
  }
}

void ShardState::replace_holder(Record record, Incarnation from, Incarnation to, Effect& effect) {
  count_copies(record, -1);
  record.holders[place_of(record.holders, from)] = to;
  count_copies(record, +1);
  records_.put(record);
  handovers_.drop_former(record.value.key, to);
  effect.record_changed = true;  // A holder that is draining waits to hear who else has a copy.
  effect.dismissed = from != protocol::kVacancy ? from : Incarnation{};
}

}  // namespace poolkv::master
