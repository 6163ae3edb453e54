#pragma once

#include "net/io/event_loop.h"

namespace poolkv::net {

// Runs a task on a loop's thread, to the microsecond. It holds a file descriptor, so keep one for
// each purpose and not for each request.
class Timer {
 public:
  Timer(EventLoop& loop, EventLoop::Task task);
  Timer(EventLoop& loop, Duration period, EventLoop::Task task);  // Rings again after each period.
  ~Timer();

  // Any thread. Rings once, at the earliest of the times asked for since it last rang. Costs a
  // system call only if that time moves forward, and never wakes the loop before it.
  void ring_by(Time time);

 private:
  void ring();

  EventLoop& loop_;
  EventLoop::Task task_;
  Fd fd_;
  std::mutex mutex_;
  Time due_ = Time::max();
};

}  // namespace poolkv::net
