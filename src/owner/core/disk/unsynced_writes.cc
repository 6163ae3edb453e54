#include "owner/core/disk/unsynced_writes.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

constexpr size_t kRowsReadBackAtOnce = 8;

}  // namespace

void UnsyncedWrites::on_synced(DiskResult result) {
  has_failed_ =
      result != DiskResult::kDone || (has_failed_ && !enforced(Safeguard::kTrustDiskAgain));
  if (has_failed_ && enforced(Safeguard::kDoubtFailedSyncs)) {
    for (Rows* rows : {&written_, &covered_, &due_}) {
      doubted_.merge(std::exchange(*rows, {}));
    }
  } else {
    covered_.clear();
    due_.merge(std::exchange(doubted_, {}));
  }
}

std::optional<DiskSlot> UnsyncedWrites::take_doubted() {
  if (due_.empty() || being_read_ == kRowsReadBackAtOnce) {
    return std::nullopt;
  }
  ++being_read_;
  return due_.extract(due_.begin()).value();
}

void UnsyncedWrites::on_read_back(DiskSlot row, bool is_settled) {
  --being_read_;
  if (!is_settled) {
    doubted_.insert(row);
  }
}

}  // namespace poolkv::owner
