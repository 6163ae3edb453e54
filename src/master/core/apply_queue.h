#pragma once

#include <deque>
#include <functional>

#include "base/spinning_mutex.h"

namespace poolkv::master {

class Shard;

// The shards whose committed entries wait for an apply thread.
class ApplyQueue {
 public:
  // Each call of `wake` must make one more thread call `take` until that returns null.
  ApplyQueue(size_t threads, std::function<void()> wake)
      : threads_(threads), wake_(std::move(wake)) {}

  void add(Shard& shard) {
    std::unique_lock lock(mutex_);
    waiting_.push_back(&shard);
    if (awake_ < threads_ && waiting_.size() > awake_ * kShardsForEachThread) {
      ++awake_;
      lock.unlock();
      wake_();
    }
  }

  Shard* take() {
    const std::lock_guard lock(mutex_);
    if (waiting_.empty()) {
      --awake_;
      return nullptr;
    }
    Shard* shard = waiting_.front();
    waiting_.pop_front();
    return shard;
  }

 private:
  // About what one frame from another master brings. A thread that keeps up works alone.
  static constexpr size_t kShardsForEachThread = 16;

  const size_t threads_;
  const std::function<void()> wake_;

  SpinningMutex mutex_;
  std::deque<Shard*> waiting_;
  size_t awake_ = 0;
};

}  // namespace poolkv::master
