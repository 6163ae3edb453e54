#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/clock.h"
#include "protocol/worker.h"

namespace poolkv::owner {

// When a worker's request must be answered. That time comes early if the worker stops waiting.
struct Deadline {
  Time at;
  WorkerId worker{};
  protocol::RequestId request{};
};

template <class Request>
Deadline deadline_of(WorkerId worker, const Request& request) {
  return {request.deadline, worker, request.id};
}

class Alarms {
 public:
  using Key = std::pair<Time, uint64_t>;

  // Destroying or replacing it cancels the alarm, so an alarm never outlives what it refers to.
  class Handle {
   public:
    Handle() = default;
    Handle(Alarms* alarms, Key key) : alarms_(alarms, Cancel{key}) {}

   private:
    struct Cancel {
      Key key;
      void operator()(Alarms* alarms) const { alarms->remove(key); }
    };

    std::unique_ptr<Alarms, Cancel> alarms_{nullptr, Cancel{}};
  };

  [[nodiscard]] Handle set(Time when, std::function<void()> action);
  [[nodiscard]] Handle set(const Deadline& deadline, std::function<void()> action);
  void ring(Time now);
  // The deadlines of that request, or of all the worker's.
  void ring_early(WorkerId worker, std::optional<protocol::RequestId> request = std::nullopt);
  Time next() const { return pending_.empty() ? Time::max() : pending_.begin()->first.first; }

 private:
  struct Alarm {
    std::function<void()> action;
    std::optional<Deadline> deadline;
  };

  // Gives its action, if it was still pending.
  std::function<void()> remove(Key key);

  std::map<Key, Alarm> pending_;
  std::set<std::tuple<WorkerId, protocol::RequestId, Key>> deadlines_;
  uint64_t count_ = 0;
};

}  // namespace poolkv::owner
