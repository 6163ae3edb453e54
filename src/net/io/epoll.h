#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <map>
#include <mutex>
#include <span>

#include "base/system.h"

namespace poolkv::net {

// An epoll that takes every descriptor. The kernel's refuses one while it lacks memory, or while a
// neighbour has used up the user's `max_user_watches`. Those are polled every few milliseconds,
// until it has room. One thread waits, and any may make the other calls.
class Epoll {
 public:
  Epoll();

  // These are false if a wait that is under way must be woken to notice.
  bool add(int fd, uint32_t events);
  bool change(int fd, uint32_t events);
  void remove(int fd);  // It need not have been added.

  // As epoll_wait, but it may give nothing before its time is up.
  size_t wait(std::span<epoll_event> ready, int timeout_ms);

 private:
  bool control(int operation, int fd, uint32_t events);
  size_t poll_refused(std::span<epoll_event> ready);

  const Fd epoll_;
  std::atomic<bool> has_refused_ = false;
  std::mutex mutex_;
  std::map<int, uint32_t> refused_;  // With their events.
  int last_polled_ = -1;             // They take turns, if few can be given at once.
};

}  // namespace poolkv::net
