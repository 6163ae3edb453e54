#include "owner/core/disk/drive_operations.h"

#include "base/sabotage.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

using protocol::DiskState;

void DriveOperations::begin() {
  if (std::exchange(state_, DiskState::kWorking) != DiskState::kWorking) {
    ailed_for_ = {};
  }
}

void DriveOperations::write(DiskCopy& copy, Extent from, Done done) {
  drive_.write(add(copy, Kind::kWrite, std::move(done)), copy.row, from);
}

void DriveOperations::read(DiskCopy& copy, std::optional<Extent> into, Done done) {
  const Kind kind = into ? Kind::kLoad : Kind::kCheck;
  drive_.read(add(copy, kind, std::move(done)), copy.row, into);
}

void DriveOperations::sync(const DiskLabel& label) {
  unsynced_.on_sync_begun();
  syncing_since_ = context_.now;
  unsynced_since_ = unsynced_since_.value_or(context_.now);
  drive_.sync({}, label);
}

bool DriveOperations::on_done(const DiskCompletion& completion) {
  auto entry = under_way_.extract(completion.id);
  if (!entry) {
    latest_sync_took_ = context_.now - std::exchange(syncing_since_, {}).value_or(context_.now);
    unsynced_.on_synced(completion.result);
    latest_sync_ = completion.result;
    unsynced_since_ = latest_sync_ == DiskResult::kDone ? std::nullopt : unsynced_since_;
    count(Kind::kSync, 0, completion.result);
    return false;
  }
  Operation& operation = entry.mapped();
  DiskCopy& copy = disk_.at(operation.slot);
  bytes_under_way_ -= copy.row.value.size;
  overdue_ -= operation.is_overdue ? 1 : 0;
  const bool is_write = operation.kind == Kind::kWrite;
  overdue_reads_ -= operation.is_overdue && !is_write ? 1 : 0;
  silent_since_ = context_.now;
  const bool has_failed = completion.result == DiskResult::kFailed;
  if (operation.is_overdue || (is_write && has_failed)) {
    last_mishap_ = context_.now;
  }
  const bool is_telling_read = !is_write && is_tested_by(copy);
  if (completion.result == DiskResult::kDone) {
    is_write ? evidence_.on_written(copy) : evidence_.on_read(copy);
    if (is_telling_read) {
      evidence_.on_good_read();
    }
  } else if (!is_write && operation.done) {
    evidence_.on_bad_read();
  }
  if (is_write) {
    copy.row.hash = completion.hash;
    unsynced_.on_written(operation.slot);
    has_failed_latest_write_ = has_failed && !operation.is_overdue;
  } else if (operation.done) {  // One that was abandoned has failed for that.
    copy.is_unreadable = has_failed;
    copy.ieee_as_read = completion.ieee;
    if (has_failed) {
      reads_fail_since_ = reads_fail_since_.value_or(context_.now);
    } else if (is_telling_read) {
      reads_fail_since_.reset();
    }
  }
  if (operation.done) {
    count(operation.kind, copy.row.value.size, completion.result);
    tell(operation, completion.result);
  }
  if (is_write && copy.stage == DiskStage::kEnded && enforced(Safeguard::kClearDiskRows)) {
    drive_.clear(copy.row.id);
  }
  disk_.end_operation(copy);
  return true;
}

void DriveOperations::poll(bool is_any_drive_fit) {
  // A longer gap is a pause of the owner's own.
  const Duration elapsed =
      std::min(context_.now - std::exchange(polled_at_, context_.now), kDiskTimeout);
  if (!is_fit() && is_any_drive_fit) {
    ailed_at_ = context_.now;
    ailed_for_ += elapsed;
  } else if (is_fit() && context_.now >= ailed_at_ + kDiskFailsFor) {
    ailed_for_ = {};
  }
  // No read can clear the name of a drive that has no copies left, so time does.
  if (disk_.on(id_).pages == 0 && context_.now >= fails_until_) {
    reads_fail_since_.reset();
  }
}

DriveHealth DriveOperations::health() const {
  if (is_lost()) {
    return DriveHealth::kLost;
  }
  if (ailed_for_ >= kDriveIsUnreliableAfter) {
    return DriveHealth::kUnreliable;
  }
  return is_fit() ? DriveHealth::kSound : DriveHealth::kAiling;
}

DiskState DriveOperations::state() const {
  if (overdue_ > 0) {
    return DiskState::kStalled;
  }
  return takes_work() && context_.now < fails_until_ ? DiskState::kFailing : state_;
}

bool DriveOperations::are_reads_stalled() const {
  return (enforced(Safeguard::kSpareSlowDisks) ? overdue_reads_ : overdue_) > 0;
}

bool DriveOperations::takes_loads() const {
  return state_ == DiskState::kWorking && !are_reads_stalled();
}

bool DriveOperations::is_tested_by(const DiskCopy& row) const {
  return row.row.value.size > 0 || disk_.on(id_).saved_bytes == 0;
}

bool DriveOperations::is_unreadable() const {
  return state_ == DiskState::kUnusable ||
         (are_reads_stalled() && context_.now >= silent_since_ + kDiskHangsAfter) ||
         (reads_fail_since_ && context_.now >= *reads_fail_since_ + kDiskHangsAfter);
}

bool DriveOperations::can_write() const {
  return takes_work() &&
         (!has_failed_latest_write_ || context_.now >= last_mishap_ + kDiskIsTriedAgainAfter);
}

bool DriveOperations::is_sync_overdue() const {
  return syncing_since_ && context_.now >= *syncing_since_ + kLongestWaitForDurability;
}

bool DriveOperations::has_long_not_synced() const {
  return unsynced_since_ && context_.now >= *unsynced_since_ + kDriveIsLostAfter;
}

bool DriveOperations::is_lost() const {
  return is_unreadable() || has_long_not_synced() ||
         (overdue_ > 0 && context_.now >= silent_since_ + kDriveIsLostAfter);
}

bool DriveOperations::are_syncs_slow() const {
  return std::max(latest_sync_took_, context_.now - syncing_since_.value_or(context_.now)) >=
         kSlowDurability;
}

DiskOpId DriveOperations::add(DiskCopy& copy, Kind kind, Done done) {
  const DiskOpId id = last_id_ = successor(last_id_);
  ++copy.operations;
  bytes_under_way_ += copy.row.value.size;
  const Duration timeout =
      kDiskTimeout + std::chrono::milliseconds(bytes_under_way_ * 1000 / kSlowestDiskRate);
  under_way_[id] = {copy.slot, kind, std::move(done),
                    context_.alarms.set(context_.now + timeout, [this, id] { on_overdue(id); })};
  return id;
}

void DriveOperations::on_overdue(DiskOpId id) {
  Operation& operation = under_way_.at(id);
  operation.is_overdue = true;
  const bool is_write = operation.kind == Kind::kWrite;
  overdue_reads_ += is_write ? 0 : 1;
  last_mishap_ = is_write ? context_.now : last_mishap_;  // Another drive can take that copy.
  if (overdue_++ == 0) {
    silent_since_ = context_.now;
    wants_read_ = is_write;
  }
  if (operation.kind == Kind::kCheck) {
    return;  // A drive takes longer than this to give up on a bad sector.
  }
  if (enforced(Safeguard::kAbandonOverdue)) {
    drive_.abandon(id);
  }
  tell(operation, std::nullopt);
}

void DriveOperations::tell(Operation& operation, std::optional<DiskResult> result) {
  DiskCopy& copy = disk_.at(operation.slot);
  std::exchange(operation.done, nullptr)(copy, result);
  if (copy.stage == DiskStage::kWriting) {
    disk_.end(copy);
  }
}

void DriveOperations::count(Kind kind, uint32_t size, DiskResult result) {
  protocol::DiskReport& counts = *context_.counters.disk;
  const bool is_fault_of_pool = kind == Kind::kWrite && result == DiskResult::kMismatch;
  if (result == DiskResult::kDone) {
    (kind == Kind::kWrite ? counts.written_bytes : counts.read_bytes) += size;
    finished_writes_ += kind == Kind::kWrite ? 1 : 0;
  } else if (!is_fault_of_pool) {
    ++counts.errors;
    ++errors_;
    evidence_.on_error();
    fails_until_ = context_.now + kDiskFailsFor;
  }
}

}  // namespace poolkv::owner
