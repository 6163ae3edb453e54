#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/clock.h"
#include "base/poll_budget.h"
#include "base/system.h"
#include "net/io/epoll.h"

namespace poolkv::net {

// Runs handlers on one thread. Unless a call says otherwise, it must be made on that thread, or
// while the loop is not running.
class EventLoop {
 public:
  using Task = std::function<void()>;
  using Handler = std::function<void(uint32_t epoll_events)>;

  EventLoop();

  // Level-triggered. A handler may be called when nothing is ready, and may unwatch any
  // descriptor, its own included.
  void watch(int fd, uint32_t epoll_events, Handler handler);
  void rewatch(int fd, uint32_t epoll_events);  // Any thread, as long as `fd` is watched.
  void unwatch(int fd);                         // Before `fd` is closed.

  // Runs `task` after each round of handlers: the place to flush what they have batched.
  void after_each_round(Task task) { after_round_ = std::move(task); }

  // The thread polls for this long before it sleeps.
  void set_spin(Duration spin) { spin_ = spin; }
  // An answer is due, so the thread polls until then, as far as its budget goes.
  void poll_until(Time time) { poll_until_ = time; }

  void post(Task task);  // Any thread. Tasks run in order.
  void stop();           // Any thread. For good.

  void run();

  // One round of handlers. Waits for `deadline` at most, to the millisecond.
  void run_once(Time deadline = Time::max());

  // Rounds until `done` is true, or else until `deadline`, and then returns false.
  bool run_until(const std::function<bool()>& done, Time deadline);

 private:
  // As many as one round takes. A thread that is behind should read all its links before it sends
  // what could have ridden with their answers.
  using Events = std::array<epoll_event, 1024>;

  void run_handlers(std::span<const epoll_event> events);
  void run_posted();

  Epoll epoll_;
  Fd wake_;
  std::unordered_map<int, std::shared_ptr<Handler>> handlers_;
  Task after_round_;
  Duration spin_{};
  Time poll_until_;
  PollBudget poll_budget_;
  std::atomic<bool> stopped_ = false;

  std::mutex mutex_;
  std::vector<Task> posted_;
};

}  // namespace poolkv::net
