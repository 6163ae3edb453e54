#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "bench/replay/store.h"

namespace poolkv::bench {

// A worker's own memory, for the stores that copy values in and out. The first buffers are touched
// ahead and the one used last is used next, so that a store is not charged for page faults.
// Thread-safe.
class Buffers {
 public:
  // Gives memory that lasts as long as the process.
  using Allocator = std::function<std::byte*(size_t bytes)>;

  struct Loan {
    std::vector<MutableByteSpan> pieces;
    std::shared_ptr<void> hold;  // Gives the buffer back.
  };

  Buffers(const Needs& needs, Allocator allocator);

  Loan borrow(std::span<const size_t> sizes);
  Loan borrow_filled(std::span<const size_t> sizes, const Filler& fill);

 private:
  size_t buffer_bytes_;
  Allocator allocator_;
  std::mutex mutex_;
  std::vector<std::byte*> free_;
};

// On huge pages, where the host has them.
std::byte* allocate_private(size_t bytes);

}  // namespace poolkv::bench
