#pragma once

#include <poll.h>

#include <functional>
#include <span>
#include <thread>

#include "base/clock.h"
#include "base/system.h"

namespace poolkv::client {

// The thread takes no signals: they belong to the program that loaded this library.
Result<std::thread> start_thread(const char* name, std::function<void()> body);

class EventFd {
 public:
  static Result<EventFd> make();

  int fd() const { return fd_.get(); }
  void signal() const;
  void clear() const;

 private:
  explicit EventFd(Fd fd) : fd_(std::move(fd)) {}

  Fd fd_;
};

// True if any is ready. A signal ends the wait early.
bool await_ready(std::span<pollfd> files, Duration longest);

}  // namespace poolkv::client
