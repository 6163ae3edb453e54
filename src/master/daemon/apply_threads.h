#pragma once

#include <pthread.h>

#include <condition_variable>
#include <thread>

#include "master/core/master.h"

namespace poolkv::master {

// Threads that sleep until the core has entries for them to apply.
class ApplyThreads {
 public:
  ApplyThreads(Master& master, size_t count) : master_(master) {
    while (threads_.size() < count) {
      threads_.emplace_back([this](const std::stop_token& stop) { run(stop); });
    }
  }

  void wake_one() {
    {
      const std::lock_guard lock(mutex_);
      ++wanted_;
    }
    changed_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "apply");
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop, [&] { return wanted_ > 0; })) {
      --wanted_;
      lock.unlock();
      master_.apply_waiting();
      lock.lock();
    }
  }

  Master& master_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  size_t wanted_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace poolkv::master
