#include "net/io/epoll.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "net/io/from_kernel.h"

namespace poolkv::net {

Epoll::Epoll() : epoll_(from_kernel(epoll_create1(EPOLL_CLOEXEC), "cannot make an event loop")) {}

bool Epoll::control(int operation, int fd, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = fd}};
  return epoll_ctl(epoll_.get(), operation, fd, &event) == 0;
}

bool Epoll::add(int fd, uint32_t events) {
  if (control(EPOLL_CTL_ADD, fd, events)) {
    return true;
  }
  // A poll shows no edges.
  if ((errno != ENOSPC && errno != ENOMEM) || (events & EPOLLET) != 0) {
    from_kernel(-1, "cannot watch a descriptor (see fs.epoll.max_user_watches)");
  }
  if (static std::atomic<bool> has_warned = false; !has_warned.exchange(true)) {
    spdlog::warn(
        "new connections are slow, since epoll takes no more; raise fs.epoll.max_user_watches");
  }
  const std::lock_guard lock(mutex_);
  refused_[fd] = events;
  has_refused_ = true;
  return false;
}

bool Epoll::change(int fd, uint32_t events) {
  if (control(EPOLL_CTL_MOD, fd, events)) {
    return true;
  }
  const std::lock_guard lock(mutex_);
  if (const auto found = refused_.find(fd); found != refused_.end()) {
    found->second = events;
    return false;
  }
  POOLKV_CHECK(control(EPOLL_CTL_MOD, fd, events));  // The kernel has just taken it.
  return true;
}

void Epoll::remove(int fd) {
  const std::lock_guard lock(mutex_);
  if (refused_.erase(fd) == 0) {
    control(EPOLL_CTL_DEL, fd, 0);
  }
}

size_t Epoll::wait(std::span<epoll_event> ready, int timeout_ms) {
  constexpr int kPollIntervalMs = 2;
  if (has_refused_) {
    const bool was_busy = last_polled_ >= 0;
    if (const size_t count = poll_refused(ready); count > 0) {
      return count;
    }
    timeout_ms = timeout_ms == 0 || was_busy ? 0 : kPollIntervalMs;
  }
  return std::max(
      epoll_wait(epoll_.get(), ready.data(), static_cast<int>(ready.size()), timeout_ms), 0);
}

// Gives nothing at the end of each lap, which is the turn of the kernel's own.
size_t Epoll::poll_refused(std::span<epoll_event> ready) {
  const std::lock_guard lock(mutex_);
  size_t count = 0;
  auto next = refused_.upper_bound(std::exchange(last_polled_, -1));
  while (next != refused_.end() && count < ready.size()) {
    const auto entry = next++;
    auto& [fd, events] = *entry;
    pollfd polled{fd, static_cast<int16_t>(events & (EPOLLIN | EPOLLOUT | EPOLLRDHUP)), 0};
    if (events != 0 && poll(&polled, 1, 0) == 1) {
      ready[count++] = {.events = static_cast<uint16_t>(polled.revents), .data = {.fd = fd}};
      events = (events & EPOLLONESHOT) != 0 ? 0 : events;
      last_polled_ = fd;
    } else if (events != 0 && control(EPOLL_CTL_ADD, fd, events)) {
      refused_.erase(entry);
    }
  }
  has_refused_ = !refused_.empty();
  return count;
}

}  // namespace poolkv::net
