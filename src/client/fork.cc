#include "client/fork.h"

#include <pthread.h>

namespace poolkv::client {
namespace {

uint32_t forks = 0;  // Changes only in a new child, which has one thread.

}  // namespace

Birthplace::Birthplace() : forks_(forks) {
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] { ++forks; });
}

bool Birthplace::is_this_process() const {
  return forks_ == forks;
}

}  // namespace poolkv::client
