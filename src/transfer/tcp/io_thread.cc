#include "transfer/tcp/io_thread.h"

#include <sys/eventfd.h>

#include <csignal>

#include "base/thread.h"
#include "net/io/from_kernel.h"

namespace poolkv::transfer {
namespace {

// sendfile has no MSG_NOSIGNAL.
void block_broken_pipes() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

IoThread::IoThread(const char* name, SchedulingOptions scheduling)
    : name_(name),
      scheduling_(scheduling),
      doorbell_(net::from_kernel(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK),
                                 "cannot make a transfer thread")) {
  epoll_.add(doorbell_.get(), EPOLLIN | EPOLLET);
}

IoThread::~IoThread() {
  stop();
}

void IoThread::watch(int socket, uint32_t events, std::shared_ptr<Task> task) {
  std::unique_lock lock(mutex_);
  start_locked();
  const bool is_new = watched_.try_emplace(socket, std::move(task)).second;
  lock.unlock();
  events |= EPOLLONESHOT;
  if (!(is_new ? epoll_.add(socket, events) : epoll_.change(socket, events))) {
    eventfd_write(doorbell_.get(), 1);
  }
}

void IoThread::forget(int socket) {
  epoll_.remove(socket);
  const std::lock_guard lock(mutex_);
  watched_.erase(socket);
}

void IoThread::schedule(std::shared_ptr<Task> task) {
  std::unique_lock lock(mutex_);
  start_locked();
  scheduled_.push_back(std::move(task));
  lock.unlock();
  eventfd_write(doorbell_.get(), 1);
}

void IoThread::expect_input() {
  const Time now = Clock::now();
  if (poll_budget_.has_some(now) && poll_until_.exchange(now + PollBudget::kLongestPoll) < now) {
    eventfd_write(doorbell_.get(), 1);
  }
}

bool IoThread::start_if_needed() {
  const std::lock_guard lock(mutex_);
  if (watched_.empty() && scheduled_.empty()) {
    return true;
  }
  start_locked();
  return thread_.joinable();
}

void IoThread::stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  std::jthread thread = std::move(thread_);
  lock.unlock();
  if (thread.joinable()) {
    eventfd_write(doorbell_.get(), 1);
    thread.join();
  }
}

void IoThread::start_locked() {
  if (!thread_.joinable() && !stopping_) {
    thread_ = try_thread([this] { work(); });
  }
}

void IoThread::work() {
  pthread_setname_np(pthread_self(), name_);
  set_time_slice(scheduling_.time_slice);
  scheduling_.keeps_apart ? keep_apart() : use_all_cores();
  block_broken_pipes();
  for (std::vector<std::shared_ptr<Task>> tasks;; tasks.clear()) {
    epoll_event event{};
    const auto take_event = [&](int timeout_ms) {
      return epoll_.wait({&event, 1}, timeout_ms) == 1;
    };
    const auto has_event = [&] { return take_event(0); };
    if (busy_links == 0) {
      poll_until_ = Time{};
    }
    if (!poll_budget_.poll(has_event, poll_until_) && !spin_until(has_event, scheduling_.spin) &&
        !take_event(-1)) {
      continue;
    }
    std::unique_lock lock(mutex_);
    if (stopping_) {
      return;
    }
    if (event.data.fd == doorbell_.get()) {
      tasks.swap(scheduled_);
    } else if (const auto found = watched_.find(event.data.fd); found != watched_.end()) {
      tasks.push_back(found->second);
    }
    lock.unlock();
    for (const auto& task : tasks) {
      task->run();
    }
  }
}

}  // namespace poolkv::transfer
