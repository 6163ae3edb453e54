#include "owner/core/reclaim/disk_doubt.h"

#include "base/sabotage.h"
#include "owner/core/reclaim/drive_set.h"

namespace poolkv::owner {

void DiskDoubt::on_found(DriveId drive, const DiskLabel& label, bool is_told) {
  drives_[raw(drive)] = {.writer = label.writer,
                         .remembers_after = DriveSet::remembers_after(label),
                         .master_runs = label.master_runs,
                         .is_closed = label.is_closed_cleanly,
                         .is_told = is_told};
}

void DiskDoubt::review(const protocol::KeptPool& pool) {
  if (pool.awaited.empty()) {
    return;
  }
  const Incarnation last_run = pool.awaited.back();
  // With each lease it has seen a commit that is later than any that a drive has forgotten.
  const bool has_leases = links_.has_every_lease(state_.now);
  const bool is_ordered = has_leases && pool.may_reclaim_disk;
  Incarnation after = remembers_after_.value_or(last_run);
  if (is_ordered || !enforced(Safeguard::kDoubtOldDisk)) {
    after = {};
  }
  for (One& drive : drives_) {
    const bool has_same_masters =
        has_leases && links_.runs().are_most_voters(drive.master_runs, state_.settings.shards);
    const bool is_remembered = drive.writer <= last_run &&
                               (drive.writer > after || (drive.writer == after && drive.is_told));
    if (is_remembered && (drive.is_closed || has_same_masters)) {
      after = std::min(after, drive.remembers_after);
    }
    drive.is_vouched_for |= (is_remembered && drive.is_closed) || has_same_masters || is_ordered ||
                            !enforced(Safeguard::kDoubtUnclosedDisk);
  }
  remembers_after_ = after;
}

std::optional<Incarnation> DiskDoubt::remembers_after() const {
  if (!enforced(Safeguard::kRememberUnbrokenRuns)) {
    return Incarnation{};
  }
  return links_.has_unwitnessed_end() ? std::nullopt : remembers_after_;
}

}  // namespace poolkv::owner
