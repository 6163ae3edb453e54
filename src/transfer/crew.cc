#include "transfer/crew.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <csignal>

#include "base/check.h"
#include "base/scheduling.h"

namespace poolkv::transfer {

Crew::Crew(std::string name, unsigned max_threads, Duration time_slice)
    : name_(std::move(name)),
      max_threads_(max_threads),
      time_slice_(time_slice),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  POOLKV_CHECK(epoll_ && doorbell_);
  arm(doorbell_.get(), EPOLL_CTL_ADD, EPOLLIN);
  const std::lock_guard lock(mutex_);
  threads_.emplace_back(&Crew::work, this);
}

Crew::~Crew() {
  stop();
}

void Crew::watch(int socket, bool also_writable, std::shared_ptr<Task> task) {
  std::unique_lock lock(mutex_);
  const bool is_new = watched_.try_emplace(socket, std::move(task)).second;
  lock.unlock();
  arm(socket, is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, also_writable ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void Crew::forget(int socket) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket, nullptr);
  const std::lock_guard lock(mutex_);
  watched_.erase(socket);
}

void Crew::schedule(std::shared_ptr<Task> task) {
  const std::lock_guard lock(mutex_);
  scheduled_.push_back(std::move(task));
  if (scheduled_.size() == 1) {
    eventfd_write(doorbell_.get(), 1);
  }
}

void Crew::stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  eventfd_write(doorbell_.get(), 1);
  std::vector<std::thread> threads = std::exchange(threads_, {});
  lock.unlock();
  for (std::thread& thread : threads) {
    thread.join();
  }
  lock.lock();
  watched_.clear();
  scheduled_.clear();
}

void Crew::work() {
  pthread_setname_np(pthread_self(), name_.c_str());
  set_time_slice(time_slice_);
  // sendfile has no MSG_NOSIGNAL.
  sigset_t broken_pipe;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);

  while (true) {
    epoll_event event{};
    if (epoll_wait(epoll_.get(), &event, 1, -1) != 1) {
      continue;
    }
    std::unique_lock lock(mutex_);
    const bool stopping = stopping_;
    const std::shared_ptr<Task> task = stopping ? nullptr : take_task(event.data.fd);
    if (task && ++busy_threads_ == threads_.size() && threads_.size() < max_threads_) {
      threads_.emplace_back(&Crew::work, this);
    }
    lock.unlock();
    if (event.data.fd == doorbell_.get()) {
      arm(doorbell_.get(), EPOLL_CTL_MOD, EPOLLIN);
    }
    if (stopping) {
      return;
    }
    if (task) {
      task->run();
      --busy_threads_;
    }
  }
}

std::shared_ptr<Task> Crew::take_task(int ready_fd) {
  if (ready_fd != doorbell_.get()) {
    const auto found = watched_.find(ready_fd);
    return found == watched_.end() ? nullptr : found->second;
  }
  std::shared_ptr<Task> task = std::move(scheduled_.front());
  scheduled_.pop_front();
  if (scheduled_.empty()) {
    eventfd_t ignored = 0;
    eventfd_read(doorbell_.get(), &ignored);
  }
  return task;
}

void Crew::arm(int fd, int operation, uint32_t events) {
  epoll_event event{.events = events | EPOLLONESHOT, .data = {.fd = fd}};
  POOLKV_CHECK(epoll_ctl(epoll_.get(), operation, fd, &event) == 0);
}

}  // namespace poolkv::transfer
