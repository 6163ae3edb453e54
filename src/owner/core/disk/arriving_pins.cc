#include "owner/core/disk/arriving_pins.h"

#include "base/sabotage.h"

namespace poolkv::owner {

void ArrivingPins::prepare(Hold copy, const protocol::Record& record, Done done) {
  if (context_.drive != nullptr && record.pinned && write_behind_.may_push_out_others(record) &&
      enforced(Safeguard::kWritePinsAhead)) {
    arrivals_.push_back({std::move(copy), record, context_.now, std::move(done)});
  } else {
    done(/*has_failed=*/false);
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
    const Progress progress = advance(arrival, may_write);
    last_failed_ = progress == Progress::kFailed ? context_.now : last_failed_;
    if (progress == Progress::kWaiting) {
      arrivals_.push_back(std::move(arrival));
    } else {
      arrival.done(progress == Progress::kFailed);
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

protocol::Durability ArrivingPins::durability() const {
  const Time failed = std::max(last_failed_, write_behind_.last_without_room_for_pin());
  if (!operations_.takes_work() || !can_count_on_disk() ||
      context_.now < failed + kDiskIsTriedAgainAfter) {
    return protocol::Durability::kNone;
  }
  const bool is_behind =
      !arrivals_.empty() && context_.now >= arrivals_.front().since + kSlowDurability;
  return is_behind || operations_.are_syncs_slow() ? protocol::Durability::kSlow
                                                   : protocol::Durability::kPrompt;
}

bool ArrivingPins::can_count_on_disk() const {
  if (operations_.state() == protocol::DiskState::kOpening) {
    return context_.now < last_written_ + kLongestWaitForDurability;
  }
  return operations_.is_sound() && !operations_.unsynced().has_failed_latest_sync() &&
         !operations_.is_sync_overdue();
}

ArrivingPins::Progress ArrivingPins::advance(const Arrival& arrival, bool& may_write) {
  using enum Progress;
  if (arrival.copy->ended || !can_count_on_disk()) {
    return arrival.copy->ended ? kDone : kFailed;
  }
  const WriteId value = arrival.record.value.id;
  const UnsyncedWrites& unsynced = operations_.unsynced();
  if (const DiskCopy* row = disk_.find(value)) {
    if (unsynced.are_trusted()) {
      const bool is_settled =
          row->stage != DiskStage::kWriting && row->stage != DiskStage::kClaimed;
      return is_settled && unsynced.is_durable(row->row.id) ? kDone : kWaiting;
    }
  } else if (may_write && write_behind_.try_write_ahead(arrival.copy, arrival.record)) {
    last_written_ = context_.now;
    return disk_.find(value) == nullptr ? kFailed : kWaiting;
  } else {
    may_write = false;  // Or smaller ones would take the room that is being made for it.
  }
  const Time deadline = std::max(arrival.since, last_written_) + kLongestWaitForDurability;
  return context_.now >= deadline ? kFailed : kWaiting;
}

}  // namespace poolkv::owner
