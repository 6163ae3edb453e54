#pragma once

#include <list>

#include "sim/world.h"

namespace poolkv::sim {

// One thread of a process: it takes its events in order, and polls its core after them. It may lose
// its core while the others go on, and does so at the worst moment, just after reading the clock.
class Thread {
 public:
  using Step = std::function<void(Time now)>;
  using Poll = std::function<Time(Time now)>;

  Thread(const Process& process, Poll poll) : process_(process), poll_(std::move(poll)) {}

  void add(Step step) { steps_.push_back(std::move(step)); }
  // By a step: this one comes right after it.
  void add_next(Step step) { round_.insert(std::next(round_.begin()), std::move(step)); }
  void wake() { next_poll_ = {}; }
  // It stands still for `span` at its next step.
  void stall(Duration span) { next_stall_ = std::max(next_stall_, span); }

  // The step under way takes this long.
  void occupy(Duration span) { busy_until_ = process_.clock() + span; }

  // When it next has something to do, on the process's clock.
  Time due() const {
    return busy_until_      ? *busy_until_
           : read_at_       ? resumes_at_
           : steps_.empty() ? next_poll_
                            : Time{};
  }

  // Does what is due. A stall with no more than `may_skip` to go ends now.
  void run(Duration may_skip = {}) {
    if (process_.clock() + (read_at_ ? may_skip : 0s) < due()) {
      return;
    }
    if (!busy_until_ && !read_at_ && next_stall_ > 0s) {
      read_at_ = process_.clock();
      if (steps_.empty()) {
        add([this](Time now) { poll_(now); });  // Steps that come later need a later time.
      }
      resumes_at_ = *read_at_ + std::exchange(next_stall_, 0s);
      return;
    }
    if (!std::exchange(busy_until_, std::nullopt)) {
      round_ = std::exchange(steps_, {});
    }
    for (; !round_.empty() && !busy_until_; round_.pop_front()) {
      round_.front()(read_clock());
    }
    if (busy_until_) {
      return;
    }
    next_poll_ = Time::max();
    const Time next = poll_(read_clock());
    next_poll_ = std::min(next_poll_, next);
  }

 private:
  Time read_clock() { return std::exchange(read_at_, std::nullopt).value_or(process_.clock()); }

  const Process& process_;
  Poll poll_;
  std::list<Step> steps_;
  std::list<Step> round_;  // Those that it takes before it next polls.
  std::optional<Time> busy_until_;
  Time next_poll_;
  Duration next_stall_{};
  std::optional<Time> read_at_;  // While it is stalled.
  Time resumes_at_;
};

}  // namespace poolkv::sim
