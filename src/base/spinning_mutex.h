#pragma once

#include <mutex>

namespace poolkv {

// One turn of a loop that waits for another core. It takes some tens of nanoseconds.
inline void relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("isb");
#endif
}

// For a lock that is held for a few microseconds. To sleep and be woken takes far longer than that,
// so a thread tries for a while first. It does sleep in the end, since the holder may have lost its
// core.
class SpinningMutex {
 public:
  void lock() {
    for (int tries = 0; tries < kTries; ++tries) {
      if (mutex_.try_lock()) {
        return;
      }
      relax();
    }
    mutex_.lock();
  }

  bool try_lock() { return mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr int kTries = 1000;  // Some tens of microseconds.

  std::mutex mutex_;
};

}  // namespace poolkv
