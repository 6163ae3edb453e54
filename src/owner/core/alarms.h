#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/clock.h"

namespace poolkv::owner {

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
      void operator()(Alarms* alarms) const { alarms->pending_.erase(key); }
    };

    std::unique_ptr<Alarms, Cancel> alarms_{nullptr, Cancel{}};
  };

  [[nodiscard]] Handle set(Time when, std::function<void()> action);
  void ring(Time now);
  Time next() const { return pending_.empty() ? Time::max() : pending_.begin()->first.first; }

 private:
  std::map<Key, std::function<void()>> pending_;
  uint64_t count_ = 0;
};

}  // namespace poolkv::owner
