#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <mutex>
#include <span>

#include "base/bytes.h"

namespace poolkv::master {

// The memory of the tables' pages, which is most of a master's. It gives the best fit, and joins
// free neighbours. Any thread may use it.
//
// `malloc` has an arena for each thread. What one thread restored and another replaces would then
// be paid for twice, and only the main thread's arena gets huge pages.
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
  void add_slab(size_t bytes);
  void add_free(std::span<std::byte> extent);
  void remove_free(std::span<std::byte> extent);

  mutable std::mutex mutex_;
  absl::btree_map<std::byte*, size_t> slabs_;
  absl::btree_map<std::byte*, size_t> free_by_address_;
  absl::btree_set<std::pair<size_t, std::byte*>> free_by_size_;
};

}  // namespace poolkv::master
