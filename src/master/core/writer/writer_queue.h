#pragma once

#include <deque>
#include <optional>

#include "base/ids.h"
#include "base/spinning_mutex.h"
#include "master/core/frontend/signal.h"

namespace poolkv::master {

// The shards that wait for a turn of one writer thread. Any thread may call it.
class WriterQueue {
 public:
  void add(GroupId shard) {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(shard);
    signal_.raise();
  }

  // The signal stays up until none is left, so a writer that is awake is not woken.
  std::optional<GroupId> take() {
    const std::lock_guard lock(mutex_);
    if (waiting_.empty()) {
      signal_.take();
      return std::nullopt;
    }
    const GroupId shard = waiting_.front();
    waiting_.pop_front();
    return shard;
  }

  Signal& signal() { return signal_; }

 private:
  Signal signal_;
  SpinningMutex mutex_;
  std::deque<GroupId> waiting_;
};

}  // namespace poolkv::master
