#include "pool/fork_fence.h"

#include <pthread.h>
#include <sys/mman.h>

#include <map>
#include <mutex>

namespace poolkv::pool {
namespace {

struct Fences {
  std::mutex unfenced;  // Both are held across a fork, and taken in this order.
  std::mutex mutex;
  std::map<std::byte*, size_t> ranges;
};

// Never destroyed, since other threads may map or fork while the process exits.
Fences& fences() {
  static Fences& all = *new Fences;
  return all;
}

void before_fork() {
  fences().unfenced.lock();
  fences().mutex.lock();
}

void after_fork() {
  fences().mutex.unlock();
  fences().unfenced.unlock();
}

void occupy_in_child() {
  for (const auto& [start, bytes] : fences().ranges) {
    // If an earlier handler has mapped something here, that must stay.
    [[maybe_unused]] const void* taken =
        mmap(start, bytes, PROT_NONE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0);
  }
  after_fork();
}

// At load time: a fork during a first use on another thread would leave the child waiting for it.
[[gnu::constructor]] void watch_forks() {
  fences();
  pthread_atfork(before_fork, after_fork, occupy_in_child);
}

}  // namespace

std::unique_lock<std::mutex> hold_off_forks() {
  return std::unique_lock(fences().unfenced);
}

void add_fork_fence(MutableByteSpan mapping) {
  const std::lock_guard lock(fences().mutex);
  madvise(mapping.data(), mapping.size(), MADV_DONTFORK);
  fences().ranges[mapping.data()] = mapping.size();
}

void remove_fork_fence(MutableByteSpan mapping) {
  const std::lock_guard lock(fences().mutex);
  fences().ranges.erase(mapping.data());
}

}  // namespace poolkv::pool
