#include "owner/core/disk/disk_operations.h"

#include "base/sabotage.h"

namespace poolkv::owner {

void DiskOperations::write(DiskCopy& copy, Extent from, Done done) {
  context_.drive->write(begin(copy, Kind::kWrite, std::move(done)), copy.entry, from);
}

void DiskOperations::read(DiskCopy& copy, std::optional<Extent> into, Done done) {
  context_.drive->read(begin(copy, into ? Kind::kLoad : Kind::kCheck, std::move(done)), copy.entry,
                       into);
}

void DiskOperations::on_done(DiskOpId id, DiskResult result) {
  const Operation operation = std::move(under_way_.extract(id).mapped());
  DiskCopy& copy = copies_.at(operation.row);
  bytes_under_way_ -= copy.entry.value.size;
  overdue_ -= operation.is_overdue ? 1 : 0;
  if (operation.done) {
    // When a write's bytes do not match, the pool is at fault.
    if (result == DiskResult::kFailed ||
        (result == DiskResult::kMismatch && operation.kind != Kind::kWrite)) {
      ++context_.counters.disk.errors;
      failing_until_ = context_.now + kFailingFor;
    }
    operation.done(copy, result);
  }
  copies_.end_operation(copy);
}

DiskOpId DiskOperations::begin(DiskCopy& copy, Kind kind, Done done) {
  const DiskOpId id = last_id_ = successor(last_id_);
  ++copy.operations;
  bytes_under_way_ += copy.entry.value.size;
  const Duration timeout =
      kDiskTimeout + std::chrono::milliseconds(bytes_under_way_ * 1000 / kSlowestDiskRate);
  under_way_[id] = {copy.entry.row, kind, std::move(done),
                    context_.alarms.set(context_.now + timeout, [this, id] { on_overdue(id); })};
  return id;
}

void DiskOperations::on_overdue(DiskOpId id) {
  Operation& operation = under_way_.at(id);
  operation.is_overdue = true;
  ++overdue_;
  if (operation.kind == Kind::kCheck) {
    return;
  }
  if (enforced(Safeguard::kAbandonOverdue)) {
    context_.drive->abandon(id);
  }
  std::exchange(operation.done, nullptr)(copies_.at(operation.row), std::nullopt);
}

}  // namespace poolkv::owner
