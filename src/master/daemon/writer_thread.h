#pragma once

#include <pthread.h>

#include <condition_variable>
#include <thread>

#include "base/scheduling.h"
#include "master/core/master.h"

namespace poolkv::master {

// Sleeps until some of its shards need a turn.
class WriterThread {
 public:
  WriterThread(Master& master, size_t index)
      : master_(master), index_(index), thread_(std::bind_front(&WriterThread::run, this)) {}

  void wake() {
    {
      const std::lock_guard lock(mutex_);
      is_wanted_ = true;
    }
    changed_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "writer");
    set_time_slice(kBriefSlice);
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop, [&] { return std::exchange(is_wanted_, false); })) {
      lock.unlock();
      while (master_.write(index_, Clock::now())) {
      }
      lock.lock();
    }
  }

  Master& master_;
  const size_t index_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool is_wanted_ = false;
  std::jthread thread_;
};

}  // namespace poolkv::master
