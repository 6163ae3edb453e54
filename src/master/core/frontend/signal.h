#pragma once

#include <atomic>
#include <cstdint>

namespace poolkv::master {

// Says that there is work for one thread. To wake a thread is a system call, which must not be made
// under a shard's lock, nor more than once for all that piles up. So whoever raises the signal
// looks at `claim_wake` later, when it holds no lock.
class alignas(64) Signal {
 public:
  // After the work has been put where the thread will find it.
  void raise() { change(State::kClear, State::kRaised); }
  // If true, the caller must wake the thread.
  [[nodiscard]] bool claim_wake() { return change(State::kRaised, State::kWoken); }

  bool is_raised() const { return state_ != State::kClear; }
  // By the thread itself, before it looks for the work.
  bool take() { return is_raised() && state_.exchange(State::kClear) != State::kClear; }

 private:
  enum class State : uint8_t { kClear, kRaised, kWoken };

  bool change(State from, State to) {
    return state_ == from && state_.compare_exchange_strong(from, to);
  }

  std::atomic<State> state_ = State::kClear;
};

}  // namespace poolkv::master
