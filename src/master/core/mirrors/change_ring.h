#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "master/core/shard_state/commands.h"

namespace poolkv::master {

// Only tests change these.
struct FeedSizes {
  size_t page = 512;        // Keys in one Changes: about 30 KB, and 0.1 ms of the writer.
  size_t ring = 64 * 1024;  // Five seconds of a shard's changes, in a fleet of 600 hosts.
};

// The keys whose records the latest entries have changed. Every replica keeps one, so that a new
// leader need tell the mirrors only of those. It is not part of the replicated state.
class ChangeRing {
 public:
  void note(LogIndex index, const Effect& effect, size_t capacity) {
    begins_after_ = begins_after_.value_or(LogIndex{raw(index) - 1});
    if (effect.changes_record()) {
      changes_.push_back({index, *effect.key});
    }
    for (const Digest& key : effect.swept) {
      changes_.push_back({index, key});
    }
    for (; changes_.size() > capacity; changes_.pop_front()) {
      begins_after_ = changes_.front().index;
    }
  }

  // Nothing if it does not reach back so far.
  std::optional<std::vector<protocol::Ended>> changed_after(LogIndex index) const {
    if (!begins_after_ || index < *begins_after_) {
      return std::nullopt;
    }
    std::vector<protocol::Ended> keys;
    for (auto change = std::ranges::upper_bound(changes_, index, {}, &Change::index);
         change != changes_.end(); ++change) {
      keys.push_back({change->key});
    }
    return keys;
  }

 private:
  struct Change {
    LogIndex index{};
    Digest key;
  };

  std::optional<LogIndex> begins_after_;
  std::deque<Change> changes_;
};

}  // namespace poolkv::master
