#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <memory>

#include "base/bytes.h"

namespace poolkv::transfer {

// Memory that is needed only for moments. In between it stays with the core that had it last, so
// thousands of links share a few such buffers, and those are in the cache.
//
// The spare ones have no destructor, since a worker may still read as its thread or process ends.
template <size_t kSize>
class RecycledBuffer {
 public:
  static constexpr size_t kBytes = kSize;

  // Takes the memory, unless it has it.
  MutableByteSpan bytes() {
    if (!memory_) {
      memory_.reset(take());
    }
    return memory_->bytes;
  }

  void release() { memory_.reset(); }

 private:
  struct alignas(4 * kKiB) Memory {
    std::array<std::byte, kBytes> bytes;
  };

  struct alignas(64) Shelf {
    std::atomic<Memory*> spare;
  };

  struct Shelve {
    void operator()(Memory* memory) const {
      for (size_t core = sched_getcpu(), step = 0; step < kShelves; ++step) {
        std::atomic<Memory*>& spare = shelves_[(core + step) % kShelves].spare;
        if (Memory* none = nullptr;
            spare == nullptr && spare.compare_exchange_strong(none, memory)) {
          return;
        }
      }
      delete memory;
    }
  };

  static Memory* take() {
    for (size_t core = sched_getcpu(), step = 0; step < kShelves; ++step) {
      std::atomic<Memory*>& spare = shelves_[(core + step) % kShelves].spare;
      if (Memory* const memory = spare == nullptr ? nullptr : spare.exchange(nullptr)) {
        return memory;
      }
    }
    return new Memory;
  }

  static constexpr size_t kShelves = 64;
  static inline constinit std::array<Shelf, kShelves> shelves_{};

  std::unique_ptr<Memory, Shelve> memory_;
};

}  // namespace poolkv::transfer
