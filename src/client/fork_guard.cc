#include "client/fork_guard.h"

#include <pthread.h>

namespace poolkv::client {

ForkGuard::ForkGuard() : forks_then_(forks_) {
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] { ++forks_; });
}

}  // namespace poolkv::client
