// A forked child has copies of the client's objects, but not their threads or their shared memory,
// and their locks may be held. It must neither use nor destroy them.
#pragma once

#include <cstdint>

namespace poolkv::client {

// Remembers the process that made it. Asking costs no system call.
class ForkGuard {
 public:
  ForkGuard();

  bool is_this_process() const { return forks_then_ == forks_; }

 private:
  static const int kRegistered;
  static inline uint32_t forks_ = 0;  // Changes only in a new child, which has one thread.
  uint32_t forks_then_;
};

// A deleter that leaves an inherited object alone.
struct UnlessInherited {
  ForkGuard fork_guard;

  template <class T>
  void operator()(T* object) const {
    if (fork_guard.is_this_process()) {
      delete object;
    }
  }
};

}  // namespace poolkv::client
