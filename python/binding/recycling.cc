#include "binding/recycling.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "base/bytes.h"

namespace poolkv::python {
namespace {

// Enough for a few long prompts. A process keeps only what it has had in use.
constexpr size_t kMostSpareBytes = 1024 * kMiB;
// Below this, malloc recycles well enough, and our records would outweigh the bytes.
constexpr size_t kLeastSpareBytes = 4 * kKiB;
constexpr size_t kAlignment = 64;  // What tensor libraries expect.
constexpr size_t kHugePage = 2 * kMiB;

// Eight sizes to each power of two, so that values of nearly one size share their memory.
size_t capacity_for(size_t bytes) {
  const size_t step = std::max(std::bit_floor(bytes) / 8, kAlignment);
  return (std::max<size_t>(bytes, 1) + step - 1) / step * step;
}

struct Free {
  void operator()(std::byte* block) const { std::free(block); }
};
using Block = std::unique_ptr<std::byte, Free>;

Block allocate(size_t capacity) {
  const bool is_huge = capacity >= kHugePage;
  void* block = nullptr;
  if (posix_memalign(&block, is_huge ? kHugePage : kAlignment, capacity) != 0) {
    return nullptr;
  }
  if (is_huge) {
    madvise(block, capacity, MADV_HUGEPAGE);
  }
  return Block(static_cast<std::byte*>(block));
}

// The blocks that nothing refers to. The newest is taken first, and the oldest is freed first.
class Spares {
 public:
  Block take(size_t capacity) {
    const std::lock_guard lock(mutex_);
    const auto found = by_capacity_.find(capacity);
    if (found == by_capacity_.end()) {
      return nullptr;
    }
    Block block = std::move(found->second.back().block);
    found->second.pop_back();
    note_removal(found);
    return block;
  }

  void give(Block block, size_t capacity) {
    if (capacity < kLeastSpareBytes || capacity > kMostSpareBytes) {
      return;
    }
    std::vector<Block> surplus;  // Freed without the lock.
    const std::lock_guard lock(mutex_);
    by_capacity_[capacity].push_back({std::move(block), next_turn_++});
    bytes_ += capacity;
    while (bytes_ > kMostSpareBytes) {
      const auto oldest = std::ranges::min_element(
          by_capacity_, {}, [](const auto& each) { return each.second.front().turn; });
      surplus.push_back(std::move(oldest->second.front().block));
      oldest->second.pop_front();
      note_removal(oldest);
    }
  }

 private:
  struct Spare {
    Block block;
    uint64_t turn = 0;
  };
  using ByCapacity = std::map<size_t, std::deque<Spare>>;

  void note_removal(ByCapacity::iterator from) {
    bytes_ -= from->first;
    if (from->second.empty()) {
      by_capacity_.erase(from);
    }
  }

  std::mutex mutex_;
  ByCapacity by_capacity_;  // No list is empty.
  size_t bytes_ = 0;
  uint64_t next_turn_ = 0;
};

// Never destroyed, since threads may outlive Python's exit.
Spares* spares = new Spares;

// A fork may catch another thread with the lock, so the child starts afresh.
[[gnu::constructor]] void watch_forks() {
  pthread_atfork(nullptr, nullptr, [] { spares = new Spares; });
}

}  // namespace

std::shared_ptr<std::byte> take_memory(size_t bytes) {
  const size_t capacity = capacity_for(bytes);
  Block block = spares->take(capacity);
  block = block ? std::move(block) : allocate(capacity);
  if (!block) {
    return nullptr;
  }
  return {block.release(),
          [capacity](std::byte* unused) { spares->give(Block(unused), capacity); }};
}

}  // namespace poolkv::python
