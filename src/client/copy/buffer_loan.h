#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>
#include <utility>

namespace poolkv::client {

// The right of a call on another thread to touch its caller's buffers. The caller can take it back
// at any time, and then waits for one step of a copy at most, not for the call to end.
class BufferLoan {
 public:
  // While this exists, the calls on this thread are under `loan`, unless that is null.
  class Scope {
   public:
    explicit Scope(BufferLoan* loan) : outer_(std::exchange(of_this_thread, loan)) {}
    Scope(const Scope&) = delete;
    ~Scope() { of_this_thread = outer_; }

   private:
    BufferLoan* outer_;
  };

  static BufferLoan* current() { return of_this_thread; }

  // Runs `step`, unless this thread is under a loan that was revoked.
  template <class Step>
  static bool use(Step step) {
    std::shared_lock<std::shared_mutex> lock;
    if (BufferLoan* loan = of_this_thread) {
      lock = std::shared_lock(loan->in_use_);
      if (loan->revoked_) {
        return false;
      }
    }
    step();
    return true;
  }

  void revoke() {
    revoked_ = true;  // Before the lock, which a call could otherwise take again and again.
    const std::lock_guard lock(in_use_);
  }

  bool is_revoked() const { return revoked_; }

 private:
  static inline thread_local BufferLoan* of_this_thread = nullptr;

  std::shared_mutex in_use_;
  std::atomic<bool> revoked_ = false;
};

}  // namespace poolkv::client
