#include "bench/replay/savers.h"

namespace poolkv::bench {

Savers::Savers(uint32_t threads) : room_(threads * (1 + kWaitingPerThread)) {
  while (threads_.size() < threads) {
    threads_.emplace_back([this] { run(); });
  }
}

Savers::~Savers() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

bool Savers::offer(std::function<void()> save) {
  std::unique_lock lock(mutex_);
  if (room_ == 0) {
    return false;
  }
  --room_;
  waiting_.push_back(std::move(save));
  lock.unlock();
  changed_.notify_one();
  return true;
}

void Savers::run() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return stopping_ || !waiting_.empty(); });
    if (waiting_.empty()) {
      return;
    }
    const std::function<void()> save = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    save();
    lock.lock();
    ++room_;
  }
}

}  // namespace poolkv::bench
