#include "owner/core/disk/row_trust.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

constexpr size_t kRowsProvenAtOnce = 16;  // On each drive, which has as many readers.

}  // namespace

RowTrust::Verdict RowTrust::judge(const DiskCopy& row) const {
  const DriveOperations& drive = drives_.of(row.drive);
  if ((row.is_unreadable || drive.is_lost()) && enforced(Safeguard::kCountNoBadRows)) {
    return Verdict::kBad;
  }
  const Safeguard rule =
      drive.evidence().has_erred() ? Safeguard::kProveAfterErrors : Safeguard::kProveInheritedRows;
  return drive.evidence().proves(row) || !enforced(rule) ? Verdict::kGood : Verdict::kUnproven;
}

bool RowTrust::counts(WriteId value) const {
  const DiskCopy* row = disk_.find(value);
  return row != nullptr && (row->is_saved() || row->stage == DiskStage::kPrepared) &&
         judge(*row) == Verdict::kGood;
}

bool RowTrust::counts_durably(WriteId value) const {
  if (!counts(value)) {
    return false;
  }
  const DiskCopy& row = *disk_.find(value);
  const DriveOperations& drive = drives_.of(row.drive);
  return drive.takes_work() && drive.unsynced().is_durable(row.slot);
}

bool RowTrust::outlasts_run(const DiskCopy& row) const {
  const DriveOperations& drive = drives_.of(row.drive);
  const bool is_in_place = drive.latest_sync() != DiskResult::kMisplaced &&
                           drive.latest_sync() != DiskResult::kDestroyed;
  return is_in_place && drive.unsynced().was_synced(row.slot);
}

bool RowTrust::is_worth_reading(WriteId value) const {
  const DiskCopy* row = disk_.find(value);
  return row != nullptr && row->stage != DiskStage::kWriting && judge(*row) == Verdict::kUnproven &&
         drives_.of(row->drive).takes_work();
}

void RowTrust::prove(WriteId value) {
  if (is_worth_reading(value) && wanted_.insert(value).second) {
    Lane& lane = lanes_[raw(disk_.find(value)->drive)];
    lane.line.push_back(value);
    read_next(lane);
  }
}

void RowTrust::read_next(Lane& lane) {
  while (!lane.line.empty() && lane.being_read < kRowsProvenAtOnce) {
    const WriteId value = lane.line.front();
    lane.line.pop_front();
    if (!is_worth_reading(value)) {
      wanted_.erase(value);
      continue;
    }
    ++lane.being_read;
    DiskCopy& row = *disk_.find(value);
    scrubbers_[raw(row.drive)].check(row, [this, &lane, &row, value, before = row.proven_in] {
      --lane.being_read;
      wanted_.erase(value);
      proofs_ += row.proven_in != before ? 1 : 0;
      read_next(lane);
    });
  }
}

void RowTrust::prepare_to_stop() {
  for (const DriveId drive : drives_.ids()) {
    drives_.of(drive).evidence().forget_reads();
  }
}

uint64_t RowTrust::progress() const {
  uint64_t sum = proofs_;
  for (const DriveId id : drives_.ids()) {
    const DriveOperations& drive = drives_.of(id);
    sum += drive.evidence().has_erred() ? 0 : drive.finished_writes();
  }
  return sum;
}

}  // namespace poolkv::owner
