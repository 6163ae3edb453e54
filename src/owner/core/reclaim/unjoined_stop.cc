#include "owner/core/reclaim/unjoined_stop.h"

namespace poolkv::owner {

namespace {

constexpr size_t kKeptRowsReadAtOnce = 16;
constexpr uint64_t kOwnOperations = uint64_t{1} << 63;  // No drive's own count comes so far.

}  // namespace

bool UnjoinedStop::has_proven_pool() {
  if (!unproven_ && disk_.has_opened_all()) {
    list_rows();
    read_some();
  }
  return unproven_ == 0;
}

void UnjoinedStop::list_rows() {
  absl::flat_hash_map<WriteId, protocol::Value> kept;
  for (const Copy& copy : copies_.by_slot()) {
    if (!copy.ended && copy.offers > 0) {
      kept[copy.value.id] = copy.value;
    }
  }
  unproven_ = kept.size();
  for (const DriveId drive : drive_ids(context_.drives.size())) {
    for (const DiskRow& row : disk_.rows_left_at_closing(drive)) {
      if (const auto copy = kept.find(row.value.id);
          copy != kept.end() && row.is_of(copy->second)) {
        kept.erase(copy);
        to_read_.emplace_back(drive, row);
      }
    }
  }
}

void UnjoinedStop::read_some() {
  for (; !to_read_.empty() && being_read_ < kKeptRowsReadAtOnce && context_.self == Incarnation{};
       to_read_.pop_back(), ++being_read_) {
    const auto& [drive, row] = to_read_.back();
    context_.drives[raw(drive)]->read(DiskOpId{kOwnOperations + to_read_.size()}, row, {});
  }
}

bool UnjoinedStop::on_done(const DiskCompletion& completion) {
  if (raw(completion.id) < kOwnOperations) {
    return false;
  }
  --being_read_;
  *unproven_ -= completion.result == DiskResult::kDone ? 1 : 0;
  read_some();
  return true;
}

}  // namespace poolkv::owner
