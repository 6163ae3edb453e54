#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"

namespace poolkv::transfer {

class Link;

// The links whose paths have something to prove, since a request or a value is under way. An owner
// without cards, among peers without cards, never has any. Thread-safe.
class PathWatch {
 public:
  void add(std::shared_ptr<Link> link);
  bool is_empty() const { return is_empty_; }
  void tick(Time now);

 private:
  std::mutex mutex_;
  std::vector<std::shared_ptr<Link>> links_;
  std::atomic<bool> is_empty_ = true;
};

}  // namespace poolkv::transfer
