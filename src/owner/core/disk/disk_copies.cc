#include "owner/core/disk/disk_copies.h"

#include "base/sabotage.h"

namespace poolkv::owner {

DiskCopies::DiskCopies(Context& context)
    : context_(context),
      pages_(static_cast<uint32_t>(std::min(context.identity.disk_bytes, kLargestDisk) /
                                   kDiskPageBytes)) {}

size_t DiskCopies::saved_count() const {
  return count(DiskStage::kSavedLongAgo) + count(DiskStage::kSaved) + count(DiskStage::kEvicting) +
         count(DiskStage::kPinned);
}

DiskCopy* DiskCopies::find(WriteId value) {
  const auto found = by_value_.find(value);
  return found != by_value_.end() ? &at(found->second) : nullptr;
}

DiskCopy* DiskCopies::find(const Digest& key) {
  const auto found = by_key_.find(key);
  return found != by_key_.end() ? &at(found->second) : nullptr;
}

DiskCopy* DiskCopies::oldest(DiskStage stage) {
  const std::optional<SlotId> row = stages_.front(raw(stage));
  return row ? &at(*row) : nullptr;
}

bool DiskCopies::is_saved(WriteId value) const {
  const auto found = by_value_.find(value);
  return found != by_value_.end() && copies_[raw(found->second)].is_saved();
}

void DiskCopies::expect_rows(size_t count) {
  by_value_.reserve(count);
  by_key_.reserve(count);
}

bool DiskCopies::add_found(DiskEntry entry) {
  uint64_t pages = 0;
  for (const PageRun run : entry.runs) {
    pages += run.count;
  }
  if (raw(entry.row) >= pages_ || pages != pages_for(entry.value.size) ||
      by_value_.contains(entry.value.id)) {
    return false;
  }
  add_rows_up_to(entry.row);
  if (at(entry.row).stage != DiskStage::kFree || !allocator_.take(entry.runs)) {
    return false;
  }
  by_key_.try_emplace(entry.value.key, entry.row);
  fill(std::move(entry), DiskStage::kFound);
  return true;
}

DiskCopy* DiskCopies::add(const protocol::Value& value) {
  // Empty values take no pages, so the rows need a bound of their own.
  if (count(DiskStage::kFree) == 0 && copies_.size() < pages_) {
    add_rows_up_to(static_cast<SlotId>(copies_.size()));
  }
  DiskCopy* copy = oldest(DiskStage::kFree);
  auto runs = copy != nullptr ? allocator_.allocate(pages_for(value.size)) : std::nullopt;
  if (!runs) {
    return nullptr;
  }
  by_key_[value.key] = copy->entry.row;
  fill({copy->entry.row, value, std::move(*runs)}, DiskStage::kWriting);
  return copy;
}

void DiskCopies::set_stage(DiskCopy& copy, DiskStage stage, bool as_oldest) {
  leave(copy);
  enter(copy, stage, as_oldest);
}

void DiskCopies::touch(const Digest& key) {
  if (DiskCopy* copy = find(key); copy != nullptr && copy->stage <= DiskStage::kSaved) {
    set_stage(*copy, DiskStage::kSaved);
  }
}

void DiskCopies::apply_record(const protocol::Record& record) {
  DiskCopy* copy = find(record.value.id);
  if (copy == nullptr || !copy->is_saved()) {
    return;
  }
  if (!protocol::names(record.holders, context_.self)) {
    end(*copy);
  } else if (record.pinned) {
    set_stage(*copy, DiskStage::kPinned);
  }
}

void DiskCopies::end(DiskCopy& copy) {
  if (copy.stage >= DiskStage::kEnded) {
    return;
  }
  by_value_.erase(copy.entry.value.id);
  if (find(copy.entry.value.key) == &copy) {
    by_key_.erase(copy.entry.value.key);
  }
  set_stage(copy, DiskStage::kEnded);
  free_if_idle(copy);
}

void DiskCopies::end(WriteId value) {
  if (DiskCopy* copy = find(value)) {
    end(*copy);
  }
}

void DiskCopies::end_operation(DiskCopy& copy) {
  --copy.operations;
  free_if_idle(copy);
}

void DiskCopies::add_rows_up_to(SlotId row) {
  while (copies_.size() <= raw(row)) {
    copies_.push_back({.entry = {.row = static_cast<SlotId>(copies_.size())}});
    enter(copies_.back(), DiskStage::kFree, /*as_oldest=*/false);
  }
}

void DiskCopies::fill(DiskEntry entry, DiskStage stage) {
  DiskCopy& copy = at(entry.row);
  by_value_[entry.value.id] = entry.row;
  leave(copy);
  copy = {.entry = std::move(entry)};
  enter(copy, stage, /*as_oldest=*/false);
}

void DiskCopies::enter(DiskCopy& copy, DiskStage stage, bool as_oldest) {
  copy.stage = stage;
  copy.since = context_.now;
  if (as_oldest) {
    stages_.push_front(raw(stage), copy.entry.row);
  } else {
    stages_.push_back(raw(stage), copy.entry.row);
  }
  ++totals_[raw(stage)].count;
  totals_[raw(stage)].pages += copy.pages();
  saved_bytes_ += copy.is_saved() ? copy.entry.value.size : 0;
}

void DiskCopies::leave(const DiskCopy& copy) {
  stages_.remove(raw(copy.stage), copy.entry.row);
  --totals_[raw(copy.stage)].count;
  totals_[raw(copy.stage)].pages -= copy.pages();
  saved_bytes_ -= copy.is_saved() ? copy.entry.value.size : 0;
}

// The row stays as it is on the disk until it is used again, which is soon.
void DiskCopies::free_if_idle(DiskCopy& copy) {
  if (copy.stage == DiskStage::kEnded &&
      (copy.operations == 0 || !enforced(Safeguard::kHoldBusyPages))) {
    allocator_.release(copy.entry.runs);
    set_stage(copy, DiskStage::kFree);
  }
}

}  // namespace poolkv::owner
