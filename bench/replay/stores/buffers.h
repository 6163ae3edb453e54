#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "bench/replay/store.h"

namespace poolkv::bench {

// A worker's own memory, for the stores that copy values in and out. Like an engine's, it is made
// and touched at the start, so that a store is not charged for page faults. A loan that does not
// fit there gets fresh memory, and counts as cold. Thread-safe.
class Buffers {
 public:
  // Gives memory that lasts as long as the process.
  using Allocator = std::function<std::byte*(size_t bytes)>;

  struct Loan {
    std::vector<MutableByteSpan> pieces;
    std::shared_ptr<void> hold;  // Gives them back.
  };

  Buffers(const Needs& needs, Allocator allocator);

  Loan borrow(std::span<const size_t> sizes);
  Loan borrow_filled(std::span<const size_t> sizes, const Filler& fill);

 private:
  using Ranges = std::map<size_t, size_t>;  // From each one's start to its end.

  struct Arena {
    MutableByteSpan memory;
    size_t touched = 0;
    Ranges lent;
  };

  Arena& add_arena(size_t bytes);
  // Empty if they do not fit.
  std::optional<Loan> lend(Arena& arena, std::span<const size_t> sizes);

  Allocator allocator_;
  std::atomic<uint64_t>* cold_loans_;
  std::mutex mutex_;
  std::deque<Arena> arenas_;
};

// On huge pages, where the host has them.
std::byte* allocate_private(size_t bytes);

}  // namespace poolkv::bench
