#pragma once

#include <set>

#include "base/ids.h"

namespace poolkv::owner {

// The reads that an owner has yet to take on. Workers take turns, so that one's flood does not hold
// up another's single key.
class ReadLine {
 public:
  bool empty() const { return waiting_.empty(); }

  // False if the line is full. Even then it has a place for a worker that is not in it.
  [[nodiscard]] bool join(WorkerId worker, uint64_t read) {
    const auto own = waiting_.lower_bound({worker, 0});
    if (waiting_.size() >= kMostWaiting && own != waiting_.end() && own->first == worker) {
      return false;
    }
    waiting_.emplace(worker, read);
    return true;
  }

  void leave(WorkerId worker, uint64_t read) { waiting_.erase({worker, read}); }

  // The oldest read of the next worker. The line must not be empty.
  uint64_t take_next() {
    const auto after = waiting_.upper_bound({last_served_, UINT64_MAX});
    const auto entry = waiting_.extract(after != waiting_.end() ? after : waiting_.begin());
    last_served_ = entry.value().first;
    return entry.value().second;
  }

 private:
  static constexpr size_t kMostWaiting = 4096;  // Their keys take 64 MiB at most.

  std::set<std::pair<WorkerId, uint64_t>> waiting_;
  WorkerId last_served_{};
};

}  // namespace poolkv::owner
