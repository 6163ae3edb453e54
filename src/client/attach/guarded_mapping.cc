#include "client/attach/guarded_mapping.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "base/check.h"
#include "pool/fork_fence.h"

namespace poolkv::client {
namespace {

constexpr int kNothing = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

// Addresses are taken in stretches, since page tables are freed only for a long range at once.
constexpr size_t kLeastStretchBytes = 64 * kMiB;

// How many addresses rest before the oldest are used again. They cost no memory. With its gaps, a
// mapping takes at most three times its size.
size_t resting_bytes_wanted() {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_AS, &limit);
  return std::min<size_t>(128 * kGiB, limit.rlim_cur / 16);
}

// Leaves the addresses taken, so that nothing else is mapped there.
void make_inaccessible(MutableByteSpan pages) {
  if (mmap(pages.data(), pages.size(), PROT_NONE, kNothing | MAP_FIXED, -1, 0) == MAP_FAILED) {
    // The process is at its limit of mappings, and this needs no new one.
    POOLKV_CHECK(mprotect(pages.data(), pages.size(), PROT_NONE) == 0);
  }
}

class Addresses {
 public:
  // Null if there are none. The page before them and the page after them stay unused.
  std::byte* take(size_t bytes, size_t alignment);
  void give_back(std::byte* start);

 private:
  struct Stretch {
    MutableByteSpan range;
    size_t used = 0;
    size_t mappings = 0;
  };

  MutableByteSpan find_range(size_t bytes);
  void rest_if_unused(Stretch& stretch);

  const size_t page_bytes_ = getpagesize();
  const size_t resting_bytes_wanted_ = resting_bytes_wanted();

  std::mutex mutex_;
  std::map<std::byte*, Stretch> in_use_;
  Stretch* current_ = nullptr;
  std::deque<MutableByteSpan> resting_;  // Oldest first.
  size_t resting_bytes_ = 0;
};

std::byte* Addresses::take(size_t bytes, size_t alignment) {
  const std::lock_guard lock(mutex_);
  const size_t with_gaps = alignment + bytes + page_bytes_;
  if (current_ == nullptr || current_->used + with_gaps > current_->range.size()) {
    const MutableByteSpan range =
        find_range(std::max(std::bit_ceil(with_gaps), kLeastStretchBytes));
    if (range.empty()) {
      return nullptr;
    }
    if (Stretch* full = std::exchange(current_, &(in_use_[range.data()] = {range}))) {
      rest_if_unused(*full);
    }
  }
  const auto first = reinterpret_cast<uintptr_t>(current_->range.data());
  const size_t offset = pool::round_up(first + current_->used + page_bytes_, alignment) - first;
  current_->used = offset + bytes;
  ++current_->mappings;
  return current_->range.data() + offset;
}

void Addresses::give_back(std::byte* start) {
  const std::lock_guard lock(mutex_);
  Stretch& stretch = std::prev(in_use_.upper_bound(start))->second;
  --stretch.mappings;
  rest_if_unused(stretch);
}

// Never gives addresses back to the kernel, which would put the program's own data there.
MutableByteSpan Addresses::find_range(size_t bytes) {
  size_t rested = resting_bytes_;  // At least this much has been used since `range` was.
  for (auto range = resting_.begin(); range != resting_.end(); ++range) {
    if ((rested -= range->size()) < resting_bytes_wanted_) {
      break;
    }
    if (const MutableByteSpan found = *range; found.size() >= bytes) {
      resting_.erase(range);
      resting_bytes_ -= found.size();
      return found;
    }
  }
  void* const fresh = mmap(nullptr, bytes, PROT_NONE, kNothing, -1, 0);
  return fresh == MAP_FAILED ? MutableByteSpan() : std::span(static_cast<std::byte*>(fresh), bytes);
}

void Addresses::rest_if_unused(Stretch& stretch) {
  if (stretch.mappings == 0 && &stretch != current_) {
    const MutableByteSpan range = stretch.range;
    in_use_.erase(range.data());
    make_inaccessible(range);
    resting_.push_back(range);
    resting_bytes_ += range.size();
  }
}

// Never destroyed, since mappings may end while the process exits.
std::atomic<Addresses*> of_this_process = nullptr;

Addresses& addresses() {
  if (of_this_process == nullptr) {
    Addresses* none = nullptr;
    if (auto* made = new Addresses; !of_this_process.compare_exchange_strong(none, made)) {
      delete made;
    }
  }
  return *of_this_process;
}

// A child begins anew, since its inherited pointers must go on faulting, and the lock may be held.
[[gnu::constructor]] void watch_forks_for_mappings() {
  pthread_atfork(nullptr, nullptr, [] { of_this_process = nullptr; });
}

MutableByteSpan pages_of(MutableByteSpan buffer) {
  return {buffer.data(), pool::round_up(buffer.size(), getpagesize())};
}

Error mapping_error() {
  Error error = errno_error("cannot map memory for a value (see ulimit -v and vm.max_map_count)");
  error.code = ErrorCode::kRefused;
  return error;
}

// `map` puts something over the pages, and tells whether it could.
template <class Map>
Result<MutableByteSpan> map_alone(size_t bytes, size_t alignment, Map map) {
  if (bytes == 0) {
    return MutableByteSpan();
  }
  std::byte* const start = addresses().take(pool::round_up(bytes, getpagesize()), alignment);
  if (start == nullptr) {
    return mapping_error();
  }
  const MutableByteSpan mapping(start, bytes);
  if (!map(pages_of(mapping))) {
    const Error error = mapping_error();
    unmap_guarded(mapping);
    return error;
  }
  pool::add_fork_fence(pages_of(mapping));
  return mapping;
}

// Anywhere, if `start` is null. Null if it fails.
std::byte* map_own_pages(std::byte* start, size_t bytes) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | (start != nullptr ? MAP_FIXED : 0);
  void* const pages = mmap(start, bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  if (pages == MAP_FAILED) {
    return nullptr;
  }
  madvise(pages, bytes, MADV_HUGEPAGE);  // Or each page's first write would fault.
  madvise(pages, bytes, MADV_DONTDUMP);  // As the pool is.
  return static_cast<std::byte*>(pages);
}

// The most of these bytes that one fault can map, given an address that suits them.
size_t bytes_per_fault(ByteSpan bytes) {
  const auto start = reinterpret_cast<uintptr_t>(bytes.data());
  for (const size_t unit : {pool::kHugePageBytes, pool::kFaultAroundBytes}) {
    if (pool::round_up(start, unit) + unit <= start + bytes.size()) {
      return unit;
    }
  }
  return getpagesize();
}

bool map_again_at(std::byte* start, ByteSpan in_pool, pool::Access access) {
  // With an old size of zero this makes a second mapping, and so needs no open file. Like the
  // first, it is kept from forked children and from core files.
  void* const source = const_cast<std::byte*>(in_pool.data());
  return mremap(source, 0, in_pool.size(), MREMAP_MAYMOVE | MREMAP_FIXED, start) != MAP_FAILED &&
         (access == pool::Access::kReadOnly ||
          mprotect(start, in_pool.size(), PROT_READ | PROT_WRITE) == 0);
}

}  // namespace

Result<MutableByteSpan> map_fresh_pages_guarded(size_t bytes) {
  const size_t alignment = bytes >= pool::kHugePageBytes ? pool::kHugePageBytes : getpagesize();
  return map_alone(bytes, alignment, [](MutableByteSpan pages) {
    return map_own_pages(pages.data(), pages.size()) != nullptr;
  });
}

Result<MappedParts> map_again_guarded(std::span<const ByteSpan> parts, pool::Access access) {
  const size_t page_bytes = getpagesize();
  std::vector<size_t> offsets;
  size_t end = 0;
  size_t alignment = page_bytes;
  for (const ByteSpan part : parts) {
    size_t offset = end == 0 ? 0 : pool::round_up(end, page_bytes) + page_bytes;
    const size_t unit = bytes_per_fault(part);
    alignment = std::max(alignment, unit);
    offset += (reinterpret_cast<uintptr_t>(part.data()) - offset) % unit;
    offsets.push_back(offset);
    end = offset + part.size();
  }
  std::vector<std::byte*> starts;
  const Result<MutableByteSpan> mapping = map_alone(end, alignment, [&](MutableByteSpan pages) {
    return std::ranges::all_of(parts, [&](ByteSpan part) {
      starts.push_back(pages.data() + offsets[starts.size()]);
      return map_again_at(starts.back(), part, access);
    });
  });
  if (!mapping) {
    return mapping.error();
  }
  return MappedParts{*mapping, std::move(starts)};
}

Result<> replace_with_fresh_pages(MutableByteSpan part,
                                  const std::function<Result<>(std::byte* fresh)>& fill) {
  // Not a lone mapping: the move would leave a hole there, which the kernel could give to anyone.
  std::byte* const fresh = map_own_pages(nullptr, part.size());
  if (fresh == nullptr) {
    return mapping_error();
  }
  const auto unmap = [&](std::byte* pages) { munmap(pages, part.size()); };
  std::unique_ptr<std::byte, decltype(unmap)> unmoved(fresh, unmap);
  madvise(fresh, part.size(), MADV_DONTFORK);  // As the part is.
  if (Result<> filled = fill(fresh); !filled) {
    return filled;
  }
  if (mremap(fresh, part.size(), part.size(), MREMAP_MAYMOVE | MREMAP_FIXED, part.data()) ==
      MAP_FAILED) {
    return mapping_error();
  }
  std::ignore = unmoved.release();
  return {};
}

void revoke_access(MutableByteSpan mapping) {
  if (!mapping.empty()) {
    make_inaccessible(pages_of(mapping));
    pool::remove_fork_fence(pages_of(mapping));
  }
}

void unmap_guarded(MutableByteSpan mapping) {
  if (!mapping.empty()) {
    revoke_access(mapping);
    addresses().give_back(mapping.data());
  }
}

}  // namespace poolkv::client
