#include "owner/core/disk/arriving_pins.h"

#include "base/sabotage.h"

namespace poolkv::owner {

void ArrivingPins::prepare(Hold copy, const protocol::Record& record, Done done) {
  if (context_.drive != nullptr && record.pinned && enforced(Safeguard::kWritePinsAhead)) {
    arrivals_.push_back({std::move(copy), record, context_.now, std::move(done)});
  } else {
    done();
  }
}

void ArrivingPins::conclude(const Copy& copy) {
  if (DiskCopy* row = disk_.find(copy.value.id); row != nullptr && row->is_ahead) {
    row->is_ahead = false;
    if (copy.role != Role::kSaved || copy.ended) {
      disk_.end(*row);
    }
  }
}

void ArrivingPins::poll() {
  if (last_written_ == Time()) {
    last_written_ = context_.now;  // The wait for the first write counts from the start.
  }
  bool may_write = true;
  for (Arrival& arrival : std::exchange(arrivals_, {})) {
    if (advance(arrival, may_write)) {
      arrival.done();
    } else {
      arrivals_.push_back(std::move(arrival));
    }
  }
}

bool ArrivingPins::awaits_sync() const {
  return std::ranges::any_of(arrivals_, [&](const Arrival& arrival) {
    const DiskCopy* row = disk_.find(arrival.record.value.id);
    return row != nullptr && row->stage != DiskStage::kWriting &&
           !operations_.unsynced().is_durable(row->row.id);
  });
}

bool ArrivingPins::can_count_on_disk() const {
  if (operations_.state() == protocol::DiskState::kOpening) {
    return context_.now < last_written_ + kLongestWaitForDurability;
  }
  return operations_.is_sound() && !operations_.unsynced().has_failed_latest_sync() &&
         !operations_.is_sync_overdue();
}

bool ArrivingPins::advance(const Arrival& arrival, bool& may_write) {
  if (arrival.copy->ended || !can_count_on_disk()) {
    return true;
  }
  const WriteId value = arrival.record.value.id;
  const UnsyncedWrites& unsynced = operations_.unsynced();
  if (const DiskCopy* row = disk_.find(value)) {
    if (unsynced.are_trusted()) {
      return row->stage != DiskStage::kWriting && row->stage != DiskStage::kClaimed &&
             unsynced.is_durable(row->row.id);
    }
  } else if (may_write && write_behind_.try_write_ahead(arrival.copy, arrival.record)) {
    last_written_ = context_.now;
    return disk_.find(value) == nullptr;
  } else {
    may_write = false;  // Or smaller ones would take the room that is being made for it.
  }
  return context_.now >= std::max(arrival.since, last_written_) + kLongestWaitForDurability;
}

}  // namespace poolkv::owner
