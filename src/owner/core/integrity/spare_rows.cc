#include "owner/core/integrity/spare_rows.h"

namespace poolkv::owner {

namespace {

constexpr size_t kMostChecksOnADrive = 4;
constexpr Duration kRestBetweenLapsOverSpares = 250ms;

}  // namespace

void SpareRows::poll() {
  if (disk_.spares().empty() || context_.now < next_lap_) {
    return;
  }
  for (size_t left = kMostDiskRowsPerStep; left > 0; --left) {
    const auto found = disk_.spares().lower_bound(next_);
    if (found == disk_.spares().end()) {
      next_ = {};
      next_lap_ = context_.now + kRestBetweenLapsOverSpares;
      return;
    }
    const auto [value, slot] = *found;
    if (!try_settle(disk_.at(slot))) {
      return;
    }
    next_ = {value, successor(slot)};
  }
}

bool SpareRows::is_bad(const DiskCopy& row) const {
  return tier_.trust().judge(row) == RowTrust::Verdict::kBad;
}

// Not a copy that has been cleared, since the sweep for those may have passed the spare.
bool SpareRows::may_replace(const DiskCopy& spare, const DiskCopy& copy) const {
  return is_bad(copy) && spare.is_of(copy.row.value) &&
         (copy.is_found() || copies_.is_on_disk(copy.row.value.id));
}

bool SpareRows::try_settle(DiskCopy& spare) {
  DiskCopy* copy = disk_.find(spare.row.value.id);
  if (copy == nullptr) {
    return true;  // It has yet to be written again.
  }
  if (is_bad(*copy)) {
    return !may_replace(spare, *copy) || try_check(spare);
  }
  if (tier_.trust().judge(*copy) == RowTrust::Verdict::kUnproven) {
    return try_check(*copy);
  }
  if (!copy->is_found() && tier_.is_working(*copy) &&
      tier_.drive(copy->drive).unsynced().is_durable(copy->slot)) {
    disk_.end(spare);
  }
  return true;
}

bool SpareRows::try_check(DiskCopy& row) {
  if (row.operations > 0 || !tier_.is_working(row)) {
    return true;
  }
  if (checks_[raw(row.drive)] == kMostChecksOnADrive) {
    return false;
  }
  ++checks_[raw(row.drive)];
  tier_.check(row, [this, &row] { on_checked(row); });
  return true;
}

void SpareRows::on_checked(DiskCopy& row) {
  --checks_[raw(row.drive)];
  const DiskCopy* copy = disk_.find(row.row.value.id);
  if (row.stage == DiskStage::kSpare && !is_bad(row) && copy != nullptr &&
      may_replace(row, *copy)) {
    disk_.switch_to(row);
  }
}

}  // namespace poolkv::owner
