#include "unit/cores/memory_drive.h"

namespace poolkv {

using owner::DiskOpId;
using owner::DiskResult;
using owner::DiskRow;

bool MemoryDrive::work_for(owner::Owner& core, owner::DriveId id, Time now) {
  const auto is_held = [&](const Operation& one) {
    return ((holds_writes_ || now < next_writes_) && one.is_write) || (holds_syncs_ && one.is_sync);
  };
  if (hangs_ || (std::ranges::all_of(under_way_, is_held) && !is_opening_)) {
    return false;
  }
  if (std::exchange(is_opening_, false)) {
    const owner::DiskContents contents{label_, {rows_.rbegin(), rows_.rend()}, syncs_};
    core.on_disk_opened(id, is_unusable_ ? std::nullopt : std::optional(contents), now);
  }
  std::vector<Operation> due;
  std::ranges::partition_copy(std::exchange(under_way_, {}), std::back_inserter(under_way_),
                              std::back_inserter(due), is_held);
  for (const Operation& operation : due) {
    next_writes_ = operation.is_write ? now + time_between_writes_ : next_writes_;
    const bool fails = fails_ || (is_full_ && operation.is_write);
    core.on_disk_done(id, {operation.id, fails ? DiskResult::kFailed : operation.run(), {}, syncs_},
                      now);
  }
  return true;
}

void MemoryDrive::detach() {
  under_way_.clear();
  is_opening_ = false;
}

void MemoryDrive::cut_power() {
  for (const owner::DiskRowId row : std::exchange(unsynced_, {})) {
    clear(row);
  }
}

const DiskRow* MemoryDrive::row_of(const Digest& key) const {
  const auto found =
      std::ranges::find(rows_, key, [](const DiskRow& row) { return row.value.key; });
  return found != rows_.end() ? &*found : nullptr;
}

size_t MemoryDrive::operations_on_pool() const {
  return std::ranges::count(under_way_, true, &Operation::uses_pool);
}

void MemoryDrive::write(DiskOpId id, const DiskRow& row, Extent /*from*/) {
  const auto run = [this, row] {
    for (const owner::PageRun pages : row.runs) {
      std::ranges::fill(values_in(pages), loses_writes_ ? WriteId{} : row.value.id);
    }
    clear(row.id);
    rows_.push_back(row);
    unsynced_.push_back(row.id);
    unreadable_ = row.value.id == unreadable_ ? WriteId{} : unreadable_;
    return DiskResult::kDone;
  };
  under_way_.push_back({id, /*uses_pool=*/true, run, /*is_write=*/true});
}

void MemoryDrive::read(DiskOpId id, const DiskRow& row, std::optional<Extent> into) {
  const auto run = [this, row] {
    if (fails_reads_ || row.value.id == unreadable_ || row.value.id == never_readable_) {
      return DiskResult::kFailed;
    }
    const auto is_right = [&](owner::PageRun pages) {
      return std::ranges::count(values_in(pages), row.value.id) == pages.count;
    };
    return std::ranges::all_of(row.runs, is_right) ? DiskResult::kDone : DiskResult::kMismatch;
  };
  under_way_.push_back({id, into.has_value(), run});
}

void MemoryDrive::sync(DiskOpId id, const owner::DiskLabel& label) {
  const auto run = [this, label] {
    if (sync_result_ != DiskResult::kDone) {
      return sync_result_;
    }
    label_ = label;
    ++syncs_;
    unsynced_.clear();
    return DiskResult::kDone;
  };
  under_way_.push_back({id, /*uses_pool=*/false, run, /*is_write=*/false, /*is_sync=*/true});
}

void MemoryDrive::clear(owner::DiskRowId row) {
  std::erase_if(rows_, [&](const DiskRow& each) { return each.id == row; });
}

void MemoryDrive::abandon(DiskOpId id) {
  std::ranges::find(under_way_, id, &Operation::id)->uses_pool = false;
}

}  // namespace poolkv
