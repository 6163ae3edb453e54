// A thread with an epoll of its own. Threads that share an epoll balance their work perfectly, but
// every packet wakes one more of them, which costs more: see journal/waiting-for-sockets.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/poll_budget.h"
#include "base/system.h"
#include "net/io/epoll.h"

namespace poolkv::transfer {

// How a thread shares its core.
struct SchedulingOptions {
  Duration time_slice{};
  Duration spin{};
  bool keeps_apart = false;
};

class Task {
 public:
  virtual ~Task() = default;

  // May be called needlessly, and by several threads at once.
  virtual void run() = 0;
};

// Thread-safe. The thread starts with the first task.
class IoThread {
 public:
  IoThread(const char* name, SchedulingOptions scheduling);
  ~IoThread();

  // Runs the task once, when the socket next has one of epoll's `events`. The thread keeps the
  // task until `forget`.
  void watch(int socket, uint32_t events, std::shared_ptr<Task> task);
  void forget(int socket);

  void schedule(std::shared_ptr<Task> task);

  // Wakes the thread while the bytes are still on their way, and has it poll for them.
  void expect_input();

  // Tries again, if it could not be started for its tasks. False if they must go on waiting.
  bool start_if_needed();

  // Joins the thread. No task runs afterwards.
  void stop();

  std::atomic<unsigned> busy_links = 0;  // Those with bytes of values under way.

 private:
  void start_locked();
  void work();

  const char* const name_;
  const SchedulingOptions scheduling_;
  net::Epoll epoll_;
  const Fd doorbell_;
  std::atomic<Time> poll_until_{};
  PollBudget poll_budget_;

  std::mutex mutex_;
  absl::flat_hash_map<int, std::shared_ptr<Task>> watched_;
  std::vector<std::shared_ptr<Task>> scheduled_;
  bool stopping_ = false;
  std::jthread thread_;
};

}  // namespace poolkv::transfer
