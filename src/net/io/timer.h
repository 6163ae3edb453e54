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
  // Any thread. Also puts it off, which costs less than a needless ring. Of calls that race, the
  // one with the highest `version` holds.
  void ring_at(Time time, uint64_t version);

 private:
  void arm(Time time);
  void ring();

  EventLoop& loop_;
  EventLoop::Task task_;
  Fd fd_;
  std::mutex mutex_;
  Time due_ = Time::max();
  uint64_t version_ = 0;
};

}  // namespace poolkv::net
