#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace poolkv::bench {

// The threads on which a worker saves what its restores did not find, behind a bounded queue.
// Thread-safe. Destroying it waits for every save that it has taken.
class Savers {
 public:
  // An engine's waiting save holds pages of its GPU, so it can afford only a few.
  static constexpr size_t kWaitingPerThread = 4;

  explicit Savers(uint32_t threads);
  ~Savers();

  // Never waits. False if the queue is full.
  bool offer(std::function<void()> save);

 private:
  void run();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> waiting_;
  size_t room_;  // For more saves, running or waiting.
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace poolkv::bench
