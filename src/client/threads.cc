#include "client/threads.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <csignal>
#include <system_error>

namespace poolkv::client {

Result<std::thread> start_thread(const char* name, std::function<void()> body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  Result<std::thread> thread;
  try {
    thread = std::thread(std::move(body));
    pthread_setname_np(thread->native_handle(), name);
  } catch (const std::system_error& failure) {
    thread = Error{ErrorCode::kSystem, std::string("cannot start a thread: ") + failure.what()};
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

Result<EventFd> EventFd::make() {
  Fd fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!fd) {
    return errno_error("cannot create an eventfd");
  }
  return EventFd(std::move(fd));
}

void EventFd::signal() const {
  eventfd_write(fd(), 1);
}

void EventFd::clear() const {
  eventfd_t count = 0;
  eventfd_read(fd(), &count);
}

bool await_ready(std::span<pollfd> files, Duration longest) {
  const timespec timeout{longest / 1s, (longest % 1s).count()};
  return ppoll(files.data(), files.size(), &timeout, nullptr) > 0;
}

}  // namespace poolkv::client
