#include "client/deadline.h"

#include <cxxabi.h>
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
// A queued call that begins this long after its time has spent its grace in the line. It may copy
// only a few pages, or each call of a long line would add a step to the lateness of the next.
constexpr Duration kGraceInLine = 50ms;
constexpr size_t kBytesAfterGrace = 64 * kKiB;

thread_local const Interruptible* innermost_of_thread = nullptr;
thread_local Time wait_limit_of_thread = Time::max();

}  // namespace

Interruptible::Interruptible(std::function<bool()> should_stop)
    : should_stop_(std::move(should_stop)), outer_(std::exchange(innermost_of_thread, this)) {}

Interruptible::~Interruptible() {
  innermost_of_thread = outer_;
}

namespace client {

WaitLimit::WaitLimit(Time at) : outer_(std::exchange(wait_limit_of_thread, at)) {}

WaitLimit::~WaitLimit() {
  wait_limit_of_thread = outer_;
}

Deadline::Deadline(Timeout timeout) : Deadline(Clock::now(), timeout) {}

Deadline::Deadline(Time now, Timeout timeout)
    : at_(now + std::clamp(timeout, Duration(), kLongestTimeout)),
      next_interrupt_check_(now + kInterruptInterval),
      bytes_copied_late_(
          now - kGraceInLine > wait_limit_of_thread ? kCopyStepBytes - kBytesAfterGrace : 0),
      stopwatch_(now) {}

Duration Deadline::left() const {
  return std::max(at_ - Clock::now(), Duration());
}

Time Deadline::for_owner() const {
  return at_ - std::min(left() / 10, kLargestMargin);
}

Duration Deadline::slice() const {
  const Duration longest = std::max(std::min(at_, wait_limit_of_thread) - Clock::now(), Duration());
  return innermost_of_thread != nullptr ? std::min(longest, kInterruptInterval) : longest;
}

bool Deadline::may_copy(size_t bytes) {
  const Time now = Clock::now();
  // Not at every step: in Python the question costs a wait for the GIL.
  if (now >= next_interrupt_check_) {
    next_interrupt_check_ = now + kInterruptInterval;
    should_give_up();
  }
  bytes_copied_late_ += now >= at_ ? bytes : 0;
  return bytes_copied_late_ <= kCopyStepBytes;
}

bool Deadline::is_interrupted() {
  const Interruptible* const innermost = innermost_of_thread;
  bool should_stop = false;
  try {
    for (const Interruptible* asked = innermost; asked && !should_stop; asked = asked->outer_) {
      innermost_of_thread = asked->outer_;  // A call that it makes itself must not ask it again.
      should_stop = asked->should_stop_();
    }
  } catch (abi::__forced_unwind&) {
    throw;  // The thread is being cancelled, which nobody may put off.
  } catch (...) {
    thrown_ = std::current_exception();
    should_stop = true;
  }
  innermost_of_thread = innermost;
  return should_stop;
}

void Deadline::rethrow() {
  if (thrown_) {
    std::rethrow_exception(std::exchange(thrown_, nullptr));
  }
}

bool Deadline::should_give_up() {
  if (!has_passed() && (Clock::now() >= wait_limit_of_thread || is_interrupted())) {
    expire();
  }
  return has_passed();
}

bool Deadline::pause() {
  std::this_thread::sleep_for(std::min(next_pause_, slice()));
  next_pause_ = std::min(2 * next_pause_, kLongestPause);
  return !should_give_up();
}

}  // namespace client
}  // namespace poolkv
