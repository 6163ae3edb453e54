#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <mutex>
#include <span>

#include "base/bytes.h"

namespace poolkv::master {

// The memory of the tables' pages, which is most of a master's. It gives the best fit, and joins
// free neighbours. Any thread may use it.
//
// `malloc` has an arena for each thread. What one thread restored and another replaces would then
// be paid for twice, and only the main thread's arena gets huge pages.
//
// Pages grow and shrink all the time, among a few dozen sizes. So a few **spares** of each size are
// kept as they were released, and given out again without a search of the trees.
class PageHeap {
 public:
  static constexpr size_t kSlabBytes = 32 * kMiB;

  static PageHeap& of_process();

  ~PageHeap();

  // At least so many bytes, from the start of a cache line.
  std::span<std::byte> allocate(size_t bytes);
  void release(std::span<std::byte> extent);  // All that `allocate` gave.

  size_t slabs() const;

 private:
  static constexpr size_t kSpareSizes = 128;  // In cache lines.
  static constexpr size_t kSparesOfASize = 16;

  void release_spares();
  void join_and_free(std::span<std::byte> extent);
  void add_slab(size_t bytes);
  void add_free(std::span<std::byte> extent);
  void remove_free(std::span<std::byte> extent);

  mutable std::mutex mutex_;
  absl::btree_map<std::byte*, size_t> slabs_;
  absl::btree_map<std::byte*, size_t> free_by_address_;
  absl::btree_set<std::pair<size_t, std::byte*>> free_by_size_;
  std::array<absl::InlinedVector<std::byte*, kSparesOfASize>, kSpareSizes> spares_;
  size_t releases_in_a_row_ = 0;
};

}  // namespace poolkv::master
