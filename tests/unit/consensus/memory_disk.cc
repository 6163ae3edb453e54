#include "unit/consensus/memory_disk.h"

#include <algorithm>

namespace poolkv::consensus {

void MemoryDisk::sync() {
  while (!full_ && !unsynced_.empty()) {
    sync_one_append();
  }
  while (!saving_.empty()) {
    finish_one_save();
  }
}

void MemoryDisk::crash(Random& random) {
  for (uint64_t kept = random.below(unsynced_.size() + 1); kept > 0 && !full_; --kept) {
    sync_one_append();
  }
  unsynced_.clear();
  saving_.clear();
  results_.clear();
}

void MemoryDisk::corrupt(Random& random) {
  if (!snapshots_.empty() && random.below(2) == 0) {
    const auto victim = static_cast<ptrdiff_t>(random.below(snapshots_.size()));
    std::next(snapshots_.begin(), victim)->second.damaged = true;
    return;
  }
  for (uint64_t lost = random.below(log_.size() + 1); lost > 0; --lost) {
    durable_ -= log_.back().size();
    log_.pop_back();
  }
}

std::vector<GroupId> MemoryDisk::groups_with_snapshots() {
  std::vector<GroupId> groups;
  for (const auto& [group, file] : snapshots_) {
    groups.push_back(group);
  }
  return groups;
}

bool MemoryDisk::read_snapshot(GroupId group, const std::function<bool(ByteSpan)>& add) {
  const SnapshotFile& file = snapshots_.at(group);
  return std::ranges::all_of(file.chunks, add) && !file.damaged;
}

Position MemoryDisk::read_log(const std::function<void(Position, ByteSpan)>& add) {
  Position position = start_;
  for (const Bytes& bytes : log_) {
    add(position, bytes);
    position += bytes.size();
  }
  return position;
}

void MemoryDisk::trim(Position position) {
  while (!log_.empty() && start_ + log_.front().size() <= position) {
    start_ += log_.front().size();
    log_.pop_front();
  }
}

void MemoryDisk::save(GroupId group, std::unique_ptr<Snapshot> snapshot) {
  saving_.push_back({group, std::move(snapshot)});
}

std::optional<SaveResult> MemoryDisk::take_save_result() {
  if (results_.empty()) {
    return std::nullopt;
  }
  const SaveResult result = results_.front();
  results_.pop_front();
  return result;
}

void MemoryDisk::sync_one_append() {
  durable_ += unsynced_.front().size();
  log_.push_back(std::move(unsynced_.front()));
  unsynced_.pop_front();
}

void MemoryDisk::finish_one_save() {
  const Save save = std::move(saving_.front());
  saving_.pop_front();
  SaveResult& result = results_.emplace_back(SaveResult{.ok = !full_});
  if (full_) {
    return;
  }
  SnapshotFile file;
  for (Bytes chunk; save.snapshot->next(chunk);) {
    result.bytes += chunk.size();
    file.chunks.push_back(chunk);
  }
  snapshots_[save.group] = std::move(file);
}

}  // namespace poolkv::consensus
