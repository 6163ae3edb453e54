#pragma once

#include <poolkv/types.h>

#include <algorithm>
#include <exception>
#include <type_traits>

#include "base/bytes.h"
#include "base/clock.h"
#include "client/copy/buffer_loan.h"
#include "client/read/stopwatch.h"

namespace poolkv::client {

// About a millisecond of copying. A call may copy this much after its time has run out, so that
// small values that are at hand are never lost to the clock.
inline constexpr size_t kCopyStepBytes = 4 * kMiB;

// While this exists, no call on this thread waits beyond `at`, even one with a later deadline of
// its own, as a stream has. It ends there as if its time had run out.
class WaitLimit {
 public:
  explicit WaitLimit(Time at);
  WaitLimit(const WaitLimit&) = delete;
  ~WaitLimit();

 private:
  Time outer_;
};

// When a call must end. Every wait and every copy goes through here, so that an Interruptible or a
// WaitLimit can bring it forward. One that throws brings it forward too, so the code of a call
// has only one way to end early, and no exception of the user's passes through it.
class Deadline {
 public:
  explicit Deadline(Timeout timeout);

  // Runs a call, or one step of a stream, and then throws what an Interruptible has thrown in it.
  template <class Call>
  auto run(Call call) {
    if constexpr (std::is_void_v<std::invoke_result_t<Call>>) {
      call();
      rethrow();
    } else {
      auto result = call();
      rethrow();
      return result;
    }
  }

  Time at() const { return at_; }
  Duration left() const;
  bool has_passed() const { return left() == 0s; }

  Stopwatch& stopwatch() { return stopwatch_; }

  // A little earlier, so that the owner's own account of a failure arrives in time.
  Time for_owner() const;

  // Calls `attempt`, which may block for as long as it is given, until it returns true. False if
  // the time ran out first. No lock may be held: an Interruptible runs the user's code.
  template <class Attempt>
  bool wait(Attempt attempt) {
    while (!attempt(slice())) {
      if (should_give_up()) {
        return false;
      }
    }
    return true;
  }

  // Sleeps for a moment between two tries. False if the time has run out.
  bool pause();

  // The only way to touch the caller's buffers: calls `step(offset, length)` for one part of
  // `bytes` after another. False if the time ran out first. No lock may be held.
  template <class Step>
  bool copy_in_steps(size_t bytes, Step step) {
    for (size_t offset = 0; offset < bytes; offset += kCopyStepBytes) {
      const size_t length = std::min(bytes - offset, kCopyStepBytes);
      if (!may_copy(length)) {
        return false;
      }
      if (!BufferLoan::use([&] { step(offset, length); })) {
        expire();
        return false;
      }
    }
    return true;
  }

 private:
  Deadline(Time now, Timeout timeout);

  Duration slice() const;
  bool may_copy(size_t bytes);
  void expire() { at_ = Time(); }
  bool is_interrupted();
  void rethrow();
  bool should_give_up();

  Time at_;
  Duration next_pause_ = 200us;
  Time next_interrupt_check_;
  size_t bytes_copied_late_ = 0;
  Stopwatch stopwatch_;
  std::exception_ptr thrown_;
};

}  // namespace poolkv::client
