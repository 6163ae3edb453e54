#include "client/fork_guard.h"

#include <pthread.h>

namespace poolkv::client {

// At load time: a fork during a first use on another thread would leave the child waiting for it.
const int ForkGuard::kRegistered = pthread_atfork(nullptr, nullptr, [] { ++forks_; });

ForkGuard::ForkGuard() : forks_then_(forks_) {}

}  // namespace poolkv::client
