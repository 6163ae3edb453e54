#pragma once

#include <atomic>
#include <cstdint>

namespace poolkv::client {

// Counts the users of something that must go as soon as it is closed and the last of them has left.
// Nobody ever waits: one call of `leave` or `close` returns true, and its caller disposes of it.
class ClosableRefCount {
 public:
  // False once closed.
  [[nodiscard]] bool enter() {
    uint64_t state = state_;
    while (state < kClosed && !state_.compare_exchange_weak(state, state + 1)) {
    }
    return state < kClosed;
  }

  [[nodiscard]] bool leave() { return --state_ == kClosed; }
  [[nodiscard]] bool close() { return state_.fetch_or(kClosed) == 0; }

 private:
  static constexpr uint64_t kClosed = uint64_t{1} << 63;

  std::atomic<uint64_t> state_ = 0;
};

}  // namespace poolkv::client
