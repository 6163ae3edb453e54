#pragma once

#include <deque>
#include <optional>

#include "base/ids.h"

namespace poolkv::consensus {

// Weighs the applied entries that raft keeps in memory, and says when to drop some.
class MemoryLog {
 public:
  explicit MemoryLog(uint64_t limit) : limit_(limit) {}

  void add(size_t entry_bytes) {
    weights_.push_back(static_cast<uint32_t>(entry_bytes + kEntryOverhead));
    weight_ += weights_.back();
  }

  // The index to compact through, if any. Compaction copies what stays, so it comes in large steps.
  // A follower that needs the log can stretch the limit, but only so far.
  std::optional<LogIndex> trim(LogIndex applied, LogIndex first_needed) {
    if (weight_ <= limit_) {
      return std::nullopt;
    }
    const uint64_t first = raw(applied) + 1 - weights_.size();
    uint64_t next = first;
    while (weight_ > limit_ / 2 && (next < raw(first_needed) || weight_ > kStretch * limit_)) {
      weight_ -= weights_.front();
      weights_.pop_front();
      ++next;
    }
    return next == first ? std::nullopt : std::optional(LogIndex{next - 1});
  }

 private:
  static constexpr uint64_t kEntryOverhead = 256;  // With the garbage collector's headroom.
  static constexpr uint64_t kStretch = 32;

  uint64_t limit_;
  std::deque<uint32_t> weights_;
  uint64_t weight_ = 0;
};

}  // namespace poolkv::consensus
