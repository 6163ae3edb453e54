#pragma once

#include "master/core/frontend/link_queue.h"

namespace poolkv::master {

// Tells one link thread in which of its lanes there are notices.
class Doorbell {
 public:
  // For writers.

  void add(GroupId shard) {
    const std::lock_guard lock(mutex_);
    shards_.push_back(shard);
    has_any_ = true;
  }
  // A crowded thread is about to look in any case.
  void ring(Urgency urgency) {
    if (urgency == Urgency::kNow || (urgency == Urgency::kSoon && !is_crowded_)) {
      signal_.raise();
    }
  }
  Signal& signal() { return signal_; }

  // For the link thread.

  // Swaps the list for `shards`, which is empty.
  void take(std::vector<GroupId>& shards) {
    signal_.take();
    if (has_any_) {
      const std::lock_guard lock(mutex_);
      shards.swap(shards_);
      has_any_ = false;
    }
  }
  void set_crowded(bool is_crowded) { is_crowded_ = is_crowded; }

 private:
  Signal signal_;
  SpinningMutex mutex_;
  std::atomic<bool> has_any_ = false;
  std::atomic<bool> is_crowded_ = false;
  std::vector<GroupId> shards_;
};

}  // namespace poolkv::master
