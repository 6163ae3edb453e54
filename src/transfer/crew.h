// Threads that share one epoll. Whichever is idle takes the next socket that is ready, so a link
// waits for another only when the whole crew is busy, and no thread hands work to a second one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/system.h"

namespace poolkv::transfer {

class Task {
 public:
  virtual ~Task() = default;

  // May be called needlessly, and by several threads at once.
  virtual void run() = 0;
};

// Thread-safe.
class Crew {
 public:
  // Starts with one thread, and adds another whenever all are busy.
  Crew(std::string name, unsigned max_threads, Duration time_slice);
  ~Crew();

  unsigned max_threads() const { return max_threads_; }

  // Runs the task once, when the socket is next ready. The crew keeps the task until `forget`.
  void watch(int socket, bool also_writable, std::shared_ptr<Task> task);
  void forget(int socket);

  void schedule(std::shared_ptr<Task> task);

  // Joins the threads, and lets go of the tasks.
  void stop();

 private:
  void work();
  std::shared_ptr<Task> take_task(int ready_fd);
  void arm(int fd, int operation, uint32_t events);

  const std::string name_;
  const unsigned max_threads_;
  const Duration time_slice_;
  Fd epoll_;
  Fd doorbell_;  // Readable while tasks are scheduled, and once stopping.

  std::mutex mutex_;
  absl::flat_hash_map<int, std::shared_ptr<Task>> watched_;
  std::deque<std::shared_ptr<Task>> scheduled_;
  std::vector<std::thread> threads_;
  std::atomic<unsigned> busy_threads_ = 0;
  bool stopping_ = false;
};

}  // namespace poolkv::transfer
