#include "owner/core/repair/auditor.h"

namespace poolkv::owner {

namespace {

constexpr size_t kSlotsPerStep = 2048;
constexpr size_t kFewestLookupsPerStep = 32;
constexpr size_t kMostStepsPerLap = 2048;  // A pool of small values is audited faster.

bool is_coming(const Copy& copy) {
  return copy.grant != Epoch{} || copy.is_from_quorum;
}

}  // namespace

void Auditor::step() {
  if (slots_left_ == 0 && std::exchange(is_lap_owed_, false)) {
    slots_left_ = copies_.slot_count();
  }
  const size_t slots = copies_.slot_count();
  size_t lookups = std::max(kFewestLookupsPerStep, slots / kMostStepsPerLap);
  for (size_t seen = 0; seen < kSlotsPerStep && lookups > 0 && slots_left_ > 0; ++seen) {
    // Downwards, so that slots added meanwhile cannot make the lap end short of the old ones.
    --slots_left_;
    const Hold copy = copies_.at(static_cast<SlotId>(slots_left_));
    // One that is still arriving under an old epoch's grant may have missed its revocation.
    is_lap_owed_ |= copy && !copy->whole && is_coming(*copy) && !copies_.has_current_grant(*copy);
    lookups -= copy && audit(*copy) ? 1 : 0;
  }
}

void Auditor::keep_as_cache(Copy& copy, Role former) {
  if (copy.role != former) {
    return;
  }
  copy.role = Role::kCached;
  copy.evicting = false;
  copies_.refresh(copy);
  audit(copy);
}

bool Auditor::audit(const Copy& copy) {
  // One that is still on its way without a current grant would otherwise stay, unheard of, for
  // ever.
  if (!(copy.whole || is_coming(copy)) || copy.ended || copies_.has_current_grant(copy) ||
      !links_.can_ask(context_.shard_of(copy.value.key))) {
    return false;
  }
  // A pending copy's put may not have happened yet, so a lookup can confirm it but not refute it.
  const bool was_committed = copy.role != Role::kPending;
  lookups_.ask({.key = copy.value.key, .wants_grant = true}, Time::max(),
               [this, was_committed, id = copy.value.id](const Answer& answer) {
                 if (answer.is_refused) {
                   is_lap_owed_ = true;
                   return;
                 }
                 const bool is_current = answer.found && answer.found->record.value.id == id;
                 if (const Hold stale = was_committed && !is_current ? copies_.find(id) : Hold{}) {
                   copies_.end(*stale);
                 }
               });
  return true;
}

}  // namespace poolkv::owner
