#include "client/deadline.h"

#include <poolkv/client.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace poolkv {
namespace {

constexpr Duration kLongestTimeout = 24h * 365;  // Far from overflowing a Time.
constexpr Duration kInterruptInterval = 50ms;
constexpr Duration kLargestMargin = 100ms;
constexpr Duration kLongestPause = 20ms;

thread_local const std::function<bool()>* should_stop_thread = nullptr;

}  // namespace

Interruptible::Interruptible(std::function<bool()> should_stop)
    : should_stop_(std::move(should_stop)),
      outer_(std::exchange(should_stop_thread, &should_stop_)) {}

Interruptible::~Interruptible() {
  should_stop_thread = outer_;
}

namespace client {

Deadline::Deadline(Timeout timeout)
    : at_(Clock::now() + std::clamp(timeout, Duration(), kLongestTimeout)) {}

Deadline::Deadline(Deadline& whole, int parts)
    : at_(Clock::now() + whole.left() / parts), whole_(&whole) {}

Duration Deadline::left() const {
  return std::max(at_ - Clock::now(), Duration());
}

Time Deadline::for_owner() const {
  return at_ - std::min(left() / 10, kLargestMargin);
}

Duration Deadline::slice() const {
  return should_stop_thread != nullptr ? std::min(left(), kInterruptInterval) : left();
}

bool Deadline::should_give_up() {
  if (!has_passed() && should_stop_thread != nullptr && (*should_stop_thread)()) {
    for (Deadline* deadline = this; deadline != nullptr; deadline = deadline->whole_) {
      deadline->at_ = Time();
    }
  }
  return has_passed();
}

bool Deadline::pause() {
  std::this_thread::sleep_for(std::min(next_pause_, left()));
  next_pause_ = std::min(2 * next_pause_, kLongestPause);
  return !should_give_up();
}

}  // namespace client
}  // namespace poolkv
