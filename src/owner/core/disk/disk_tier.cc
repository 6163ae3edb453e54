#include "owner/core/disk/disk_tier.h"

#include "base/sabotage.h"

namespace poolkv::owner {

using protocol::DiskState;

void DiskTier::on_record(const protocol::Record& record) {
  recovery_.on_record(record);
  recovery_.on_wanted(record.value.key);
  disk_.apply_record(record);
}

void DiskTier::on_touch(const Digest& key) {
  disk_.touch(key);
  recovery_.on_wanted(key);
}

void DiskTier::on_released(WriteId value) {
  if (disk_.is_saved(value)) {
    disk_.end(value);
  }
}

void DiskTier::poll() {
  if (context_.drive == nullptr) {
    return;
  }
  recovery_.poll();
  write_behind_.admit(copies_.take_offers());
  if (recovery_.is_open()) {
    write_behind_.write_some();
    write_behind_.offer_some_pins();
    scrubber_.poll(memory_scrubber_.rate());
  }
}

void DiskTier::write_out() {
  if (recovery_.is_open() && enforced(Safeguard::kWriteOut)) {
    evictor_.spare_copies_in_memory();
    write_behind_.admit_all();
  }
}

void DiskTier::on_repaired(Hold copy) {
  if (recovery_.is_open() && copy->role == Role::kSaved && !copy->pinned) {
    write_behind_.admit_repaired(std::move(copy));
  }
}

// One bad copy makes a disk count as failing for a minute, though it may well take writes.
bool DiskTier::may_write() const {
  const DiskState now = state();
  const bool is_full =
      write_behind_.lacks_room() && write_behind_.is_idle() && !recovery_.is_awaited();
  return !is_full && (now == DiskState::kRecovering || now == DiskState::kWorking ||
                      now == DiskState::kFailing);
}

protocol::DiskReport DiskTier::report() const {
  protocol::DiskReport report = context_.counters.disk;
  report.state = state();
  report.is_recovering = context_.drive != nullptr && recovery_.is_awaited();
  report.is_overdue = recovery_.is_overdue();
  report.keeps_copies =
      write_behind_.is_stopping() && !write_behind_.lacks_room() &&
      (report.state == DiskState::kRecovering || report.state == DiskState::kWorking);
  report.copies = disk_.saved_count();
  report.saved_bytes = disk_.saved_bytes();
  report.unreclaimed_copies = recovery_.unreclaimed();
  return report;
}

DiskState DiskTier::state() const {
  if (context_.drive == nullptr) {
    return DiskState::kNone;
  }
  if (recovery_.is_unusable()) {
    return DiskState::kUnusable;
  }
  if (operations_.is_stalled() || (!recovery_.is_open() && recovery_.is_overdue())) {
    return DiskState::kStalled;
  }
  if (operations_.is_failing()) {
    return DiskState::kFailing;
  }
  return recovery_.is_awaited() ? DiskState::kRecovering : DiskState::kWorking;
}

}  // namespace poolkv::owner
