#include "master/core/shard_state/page_heap.h"

#include <sanitizer/asan_interface.h>

#include <utility>

#include "base/pages.h"
#include "base/prefetch.h"

namespace poolkv::master {
namespace {

constexpr std::align_val_t kSlabAlignment{kHugePageBytes};
// A smaller rest would be of no use to another page, so the one before it may grow into it.
constexpr size_t kSmallestRest = 4 * kCacheLineBytes;
// With more, a table is being destroyed, and spares would keep its slabs from being returned.
constexpr size_t kMostReleasesInARow = 64;

}  // namespace

// It is never destroyed, since other threads may outlast the statics.
PageHeap& PageHeap::of_process() {
  static auto* const heap = new PageHeap;
  return *heap;
}

PageHeap::~PageHeap() {
  for (const auto& [slab, bytes] : slabs_) {
    ::operator delete(slab, kSlabAlignment);
  }
}

std::span<std::byte> PageHeap::allocate(size_t bytes) {
  bytes = (bytes + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes;
  const std::lock_guard lock(mutex_);
  releases_in_a_row_ = 0;
  if (const size_t lines = bytes / kCacheLineBytes;
      lines < kSpareSizes && !spares_[lines].empty()) {
    const std::span spare(spares_[lines].back(), bytes);
    spares_[lines].pop_back();
    ASAN_UNPOISON_MEMORY_REGION(spare.data(), spare.size());
    return spare;
  }
  if (free_by_size_.empty() || free_by_size_.rbegin()->first < bytes) {
    add_slab(std::max(bytes, kSlabBytes));
  }
  const auto [size, first] = *free_by_size_.lower_bound({bytes, nullptr});
  std::span extent(first, size);
  remove_free(extent);
  if (size - bytes >= kSmallestRest) {
    add_free(extent.subspan(bytes));
    extent = extent.first(bytes);
  }
  ASAN_UNPOISON_MEMORY_REGION(extent.data(), extent.size());
  return extent;
}

void PageHeap::release(std::span<std::byte> extent) {
  ASAN_POISON_MEMORY_REGION(extent.data(), extent.size());
  const std::lock_guard lock(mutex_);
  if (++releases_in_a_row_ == kMostReleasesInARow) {
    release_spares();
  }
  if (const size_t lines = extent.size() / kCacheLineBytes;
      releases_in_a_row_ < kMostReleasesInARow && lines < kSpareSizes &&
      spares_[lines].size() < kSparesOfASize) {
    spares_[lines].push_back(extent.data());
  } else {
    join_and_free(extent);
  }
}

void PageHeap::release_spares() {
  for (size_t lines = 0; lines < kSpareSizes; ++lines) {
    for (std::byte* const first : std::exchange(spares_[lines], {})) {
      join_and_free({first, lines * kCacheLineBytes});
    }
  }
}

void PageHeap::join_and_free(std::span<std::byte> extent) {
  std::byte* const end = extent.data() + extent.size();
  if (const auto after = free_by_address_.find(end); after != free_by_address_.end()) {
    extent = {extent.data(), extent.size() + after->second};
    remove_free({end, after->second});
  }
  if (auto before = free_by_address_.lower_bound(end);
      before != free_by_address_.begin() && (--before)->first + before->second == extent.data()) {
    extent = {before->first, before->second + extent.size()};
    remove_free({before->first, before->second});
  }
  // The last slab stays, or a process with one table would get and return it again and again.
  if (const auto slab = slabs_.find(extent.data());
      slab != slabs_.end() && slab->second == extent.size() && slabs_.size() > 1) {
    ::operator delete(slab->first, kSlabAlignment);
    slabs_.erase(slab);
  } else {
    add_free(extent);
  }
}

size_t PageHeap::slabs() const {
  const std::lock_guard lock(mutex_);
  return slabs_.size();
}

// Its last line is never given out, so no extent joins one of the next slab.
void PageHeap::add_slab(size_t bytes) {
  auto* const slab =
      static_cast<std::byte*>(::operator new(bytes + kCacheLineBytes, kSlabAlignment));
  prefer_huge_pages(slab, bytes);
  slabs_.emplace(slab, bytes);
  add_free({slab, bytes});
}

void PageHeap::add_free(std::span<std::byte> extent) {
  free_by_address_.emplace(extent.data(), extent.size());
  free_by_size_.emplace(extent.size(), extent.data());
}

void PageHeap::remove_free(std::span<std::byte> extent) {
  free_by_address_.erase(extent.data());
  free_by_size_.erase({extent.size(), extent.data()});
}

}  // namespace poolkv::master
