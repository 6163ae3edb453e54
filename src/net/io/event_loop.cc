#include "net/io/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"
#include "base/scheduling.h"
#include "net/io/from_kernel.h"

namespace poolkv::net {
namespace {

int milliseconds_until(Time deadline) {
  if (deadline == Time::max()) {
    return -1;
  }
  const Duration left = std::clamp<Duration>(deadline - Clock::now(), 0s, 1h);
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(left).count());
}

}  // namespace

EventLoop::EventLoop()
    : wake_(from_kernel(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an event loop")) {
  watch(wake_.get(), EPOLLIN, [this](uint32_t) { run_posted(); });
}

void EventLoop::watch(int fd, uint32_t epoll_events, Handler handler) {
  handlers_[fd] = std::make_shared<Handler>(std::move(handler));
  epoll_.add(fd, epoll_events);
}

void EventLoop::rewatch(int fd, uint32_t epoll_events) {
  if (!epoll_.change(fd, epoll_events)) {
    eventfd_write(wake_.get(), 1);
  }
}

void EventLoop::unwatch(int fd) {
  epoll_.remove(fd);
  handlers_.erase(fd);
}

void EventLoop::post(Task task) {
  const std::lock_guard lock(mutex_);
  posted_.push_back(std::move(task));
  if (posted_.size() == 1) {
    eventfd_write(wake_.get(), 1);
  }
}

void EventLoop::stop() {
  stopped_ = true;
  eventfd_write(wake_.get(), 1);
}

void EventLoop::run() {
  while (!stopped_) {
    run_once();
  }
}

void EventLoop::run_once(Time deadline) {
  Events events;
  size_t count = 0;
  const auto has_some = [&] { return (count = epoll_.wait(events, 0)) > 0; };
  if (!poll_budget_.poll(has_some, std::min(poll_until_, deadline)) &&
      !spin_until(has_some, std::min(spin_, deadline - Clock::now()))) {
    count = epoll_.wait(events, milliseconds_until(deadline));
  }
  run_handlers(std::span(events).first(count));
  if (after_round_) {
    after_round_();
  }
}

void EventLoop::run_handlers(std::span<const epoll_event> events) {
  for (const epoll_event& event : events) {
    if (const auto found = handlers_.find(event.data.fd); found != handlers_.end()) {
      const std::shared_ptr<Handler> outlives_unwatch = found->second;
      (*outlives_unwatch)(event.events);
    }
  }
}

bool EventLoop::run_until(const std::function<bool()>& done, Time deadline) {
  while (!done()) {
    if (stopped_ || Clock::now() >= deadline) {
      return false;
    }
    run_once(deadline);
  }
  return true;
}

void EventLoop::run_posted() {
  eventfd_t ignored = 0;
  eventfd_read(wake_.get(), &ignored);
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_);
  }
  for (const Task& task : tasks) {
    task();
  }
}

}  // namespace poolkv::net
