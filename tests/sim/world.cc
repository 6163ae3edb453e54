#include "sim/world.h"

#include <algorithm>
#include <cstdio>
#include <utility>

namespace poolkv::sim {

namespace {

constexpr double kMostDrift = 0.024;  // Either way, so two clocks differ by just under the bound.

constexpr auto kIsLater = [](const auto& a, const auto& b) {
  return std::pair(a.when, a.order) > std::pair(b.when, b.order);
};

}  // namespace

void World::after(Duration delay, Action action) {
  events_.push_back({now_ + delay, ++scheduled_, std::move(action)});
  std::ranges::push_heap(events_, kIsLater);
}

void World::run_for(Duration span) {
  const Duration end = now_ + span;
  while (failure_.empty() && !events_.empty() && events_.front().when <= end) {
    std::ranges::pop_heap(events_, kIsLater);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.when;
    ++tally.events;
    note(now_.count());
    event.action();
  }
  if (!failure_.empty()) {
    throw Failed{this};
  }
  now_ = end;
}

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  const Duration end = now_ + limit;
  while (now_ < end) {
    if (failure_.empty() && condition()) {
      return true;
    }
    run_for(50ms);
  }
  return false;
}

Duration World::between(Duration low, Duration high) {
  return low + Duration(random.below((high - low).count() + 1));
}

void World::require(bool promise, const std::string& otherwise) {
  if (!promise && failure_.empty()) {
    failure_ = "at " + std::to_string(in_seconds(now_)) + " s: " + otherwise;
  }
}

void World::log(const std::string& line) const {
  if (verbose && failure_.empty()) {
    std::printf("%10.6f %s\n", in_seconds(now_), line.c_str());
  }
}

Process::Process(World& world, std::string name)
    : world_(world),
      name_(std::move(name)),
      clock_offset_(world.between(1s, 1000s)),
      // Mostly at the very edge of the bound, where a missing margin shows.
      clock_rate_(1 + std::clamp(world.random.fraction() * 4 - 2, -1.0, 1.0) * kMostDrift) {}

Time Process::clock() const {
  return Time(clock_offset_ + std::chrono::duration_cast<Duration>(world_.now() * clock_rate_));
}

void Process::start() {
  running_ = true;
  on_start();
  deliver(run_, [] {});
}

void Process::start_if_dead() {
  if (!running_) {
    start();
  }
}

void Process::kill() {
  if (!std::exchange(running_, false)) {
    return;
  }
  ++run_;
  paused_ = false;
  backlog_.clear();
  is_poll_due_ = false;
  armed_for_ = Time::max();
  on_kill();
}

void Process::resume() {
  paused_ = false;
  const uint64_t run = run_;
  // A process that wakes may look at its timers before its sockets, or after.
  if (running_ && world_.chance(0.5)) {
    poll_and_rearm();
  }
  for (Action& action : std::exchange(backlog_, {})) {
    deliver(run, std::move(action));
  }
}

void Process::after(Duration delay, Action action) {
  world_.after(delay, [this, run = run_, action = std::move(action)]() mutable {
    deliver(run, std::move(action));
  });
}

void Process::deliver(uint64_t run, Action action) {
  if (run != run_ || !running_) {
    return;
  }
  if (paused_) {
    backlog_.push_back(std::move(action));
    return;
  }
  action();
  if (run != run_ || std::exchange(is_poll_due_, true)) {
    return;
  }
  // A little later, so that events sometimes come in batches.
  world_.after(world_.between(0us, 50us), [this, run] {
    if (run == run_) {
      is_poll_due_ = false;
      if (paused_) {
        backlog_.emplace_back([] {});
      } else {
        poll_and_rearm();
      }
    }
  });
}

void Process::poll_and_rearm() {
  const Time next = poll();
  if (next >= armed_for_) {
    return;
  }
  armed_for_ = next;
  const auto delay = std::chrono::duration_cast<Duration>((next - clock()) / clock_rate_);
  after(std::max(delay, Duration{}) + 1us, [this, next] {
    if (armed_for_ == next) {
      armed_for_ = Time::max();
    }
  });
}

}  // namespace poolkv::sim
