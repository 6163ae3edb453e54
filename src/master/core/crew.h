#pragma once

#include <limits>

#include "master/core/lanes/doorbell.h"
#include "master/core/writer/writer_queue.h"

namespace poolkv::master {

struct Threading {
  size_t link_threads = 1;
  size_t writers = 1;
  // The simulator gives few, so that other threads get in between any two.
  size_t steps_per_turn = std::numeric_limits<size_t>::max();
};

// How a master's link threads and writers are told of their work. Any thread may call it.
class Crew {
 public:
  explicit Crew(const Threading& threading)
      : threading(threading), doorbells_(threading.link_threads), writers_(threading.writers) {}

  // Before that thread first touches a lane. Threads are brought in one after another.
  void bring_in(size_t link_thread) {
    for (size_t used = in_use_; used <= link_thread;) {
      in_use_.compare_exchange_weak(used, link_thread + 1);
    }
  }
  size_t link_threads_in_use() const { return in_use_; }
  // The first thread has as many links as any.
  bool is_crowded() const { return doorbells_.front().is_crowded(); }

  Doorbell& doorbell(size_t link_thread) { return doorbells_[link_thread]; }
  WriterQueue& writer(size_t index) { return writers_[index]; }
  // A small fleet wakes only one. In a large one a shard's memory stays in one core's cache.
  WriterQueue& writer_for(size_t place) {
    return writers_[place % std::clamp<size_t>(link_threads_in_use(), 1, writers_.size())];
  }

  const Threading threading;

 private:
  std::atomic<size_t> in_use_ = 0;
  std::vector<Doorbell> doorbells_;
  std::vector<WriterQueue> writers_;
};

}  // namespace poolkv::master
