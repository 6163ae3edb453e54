#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/clock.h"
#include "base/digest.h"

namespace poolkv::owner {

// The keys that a leader has just said have no value. A hint: a save that trusts it wrongly makes
// its copies in vain, and its shard then turns them down.
class RecentMisses {
 public:
  // A key is remembered for between one and two of these, in which an engine computes most blocks.
  static constexpr Duration kGeneration = 1s;

  void add(const Digest& key, Time now) {
    age(now);
    if (newer_.size() < kMostKeys) {
      newer_.insert(key);
    }
  }

  // Whether it was among them. It no longer is, since whoever asks is about to save it.
  bool take(const Digest& key, Time now) {
    age(now);
    return newer_.erase(key) + older_.erase(key) > 0;
  }

  void clear() {
    newer_.clear();
    older_.clear();
  }

 private:
  static constexpr size_t kMostKeys = 16384;

  void age(Time now) {
    const int64_t generation = now.time_since_epoch() / kGeneration;
    const int64_t passed = generation - std::exchange(generation_, generation);
    for (int64_t step = 0; step < std::min<int64_t>(passed, 2); ++step) {
      older_.swap(newer_);
      newer_.clear();
    }
  }

  absl::flat_hash_set<Digest> newer_;
  absl::flat_hash_set<Digest> older_;
  int64_t generation_ = 0;
};

}  // namespace poolkv::owner
