// The threads for one kind of transfer.
#pragma once

#include <algorithm>
#include <deque>

#include "transfer/tcp/io_thread.h"

namespace poolkv::transfer {

// Thread-safe.
class IoThreadPool {
 public:
  IoThreadPool(const char* name, unsigned width, unsigned size, SchedulingOptions scheduling)
      : width_(width) {
    while (threads_.size() < size) {
      threads_.emplace_back(name, scheduling);
    }
  }

  // How many links the work should be spread over.
  unsigned width() const { return width_; }

  IoThread& first() { return threads_.front(); }
  IoThread& next_in_turn() { return threads_[++turns_ % threads_.size()]; }
  IoThread& least_busy() {
    return *std::ranges::min_element(threads_, {},
                                     [](const IoThread& each) { return each.busy_links.load(); });
  }

  bool start_needed() { return std::ranges::all_of(threads_, &IoThread::start_if_needed); }
  void stop() { std::ranges::for_each(threads_, &IoThread::stop); }

 private:
  const unsigned width_;
  std::deque<IoThread> threads_;
  std::atomic<unsigned> turns_ = 0;
};

}  // namespace poolkv::transfer
