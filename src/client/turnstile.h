#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

namespace poolkv::client {

// Counts the users of something that must go as soon as it is closed and the last of them has left.
// Nobody ever waits.
class Turnstile {
 public:
  explicit Turnstile(std::function<void()> dispose) : dispose_(std::move(dispose)) {}

  // False once closed.
  bool enter() {
    if (state_++ < kClosed) {
      return true;
    }
    leave();
    return false;
  }

  void leave() {
    if (--state_ == kClosed && !disposed_.exchange(true)) {
      dispose_();
    }
  }

  void close() {
    ++state_;
    state_ |= kClosed;
    leave();
  }

 private:
  static constexpr uint64_t kClosed = uint64_t{1} << 63;

  std::atomic<uint64_t> state_ = 0;
  std::atomic<bool> disposed_ = false;
  std::function<void()> dispose_;
};

}  // namespace poolkv::client
