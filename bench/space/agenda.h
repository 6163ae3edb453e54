#pragma once

#include <functional>
#include <map>

#include "base/clock.h"

namespace poolkv::bench {

// The model's clock, and what is to happen when.
class Agenda {
 public:
  Time now() const { return now_; }
  void after(Duration delay, std::function<void()> event) {
    events_.emplace(now_ + delay, std::move(event));
  }

  void run_until(Time end) {
    while (!events_.empty() && events_.begin()->first <= end) {
      const auto next = events_.extract(events_.begin());
      now_ = next.key();
      next.mapped()();
    }
    now_ = end;
  }

 private:
  Time now_;
  std::multimap<Time, std::function<void()>> events_;
};

}  // namespace poolkv::bench
