#include "owner/core/repair/pins_ahead.h"

#include "base/sabotage.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

void PinsAhead::prepare(Hold copy, const protocol::Repair& repair, Done done) {
  const bool lacks_formers = *repair.must_be_durable || context_.format < Format::k13;
  if (repair.record.pinned && lacks_formers && context_.has_disk() &&
      enforced(Safeguard::kWritePinsAhead)) {
    arrivals_.push_back(
        {std::move(copy), repair, context_.now + kLongestWaitForDurability, std::move(done)});
  } else {
    done(/*may_adopt=*/true);
  }
}

void PinsAhead::conclude(const Copy& copy) {
  DiskCopy* row = disk_.find(copy.value.id);
  if (row != nullptr && row->is_undecided() && copy.role != Role::kSaved) {
    disk_.end(*row);
  }
}

void PinsAhead::poll() {
  for (Arrival& arrival : std::exchange(arrivals_, {})) {
    if (const std::optional<bool> may_adopt = advance(arrival)) {
      arrival.done(*may_adopt);
    } else {
      arrivals_.push_back(std::move(arrival));
    }
  }
}

std::optional<bool> PinsAhead::advance(const Arrival& arrival) {
  const protocol::Record& record = arrival.repair.record;
  const bool may_stay_in_memory = !*arrival.repair.must_be_durable;
  const DiskCopy* row = disk_.find(record.value.id);
  // An earlier run's row cannot be claimed while this repair is undecided.
  if (tier_.has_synced(record.value.id) || (row != nullptr && row->is_found())) {
    return true;
  }
  if (arrival.copy->ended || !tier_.can_sync() || context_.now >= arrival.deadline) {
    return may_stay_in_memory;
  }
  if (row != nullptr) {
    if (row->stage != DiskStage::kWriting) {
      tier_.want_sync(row->drive);
    }
  } else if (tier_.write_behind().try_write_now(arrival.copy, record) &&
             disk_.find(record.value.id) == nullptr) {
    return may_stay_in_memory;
  }
  return std::nullopt;
}

}  // namespace poolkv::owner
