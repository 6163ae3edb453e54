#include "client/attach/slot_mappings.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <deque>
#include <fstream>
#include <map>
#include <mutex>

#include "base/check.h"
#include "pool/fork_fence.h"
#include "pool/memory.h"

namespace poolkv::client {
namespace {

constexpr int kNothing = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

// Addresses are taken in stretches, since page tables are freed only for a long range at once.
constexpr size_t kLeastStretchBytes = 64 * kMiB;

// How many addresses rest before the oldest are used again. They cost no memory.
size_t resting_bytes_wanted() {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_AS, &limit);
  return std::min<size_t>(64 * kGiB, limit.rlim_cur / 16);
}

// A slot takes two mappings: itself, and the gap after it.
size_t most_slots() {
  size_t most_mappings = 65530;
  std::ifstream("/proc/sys/vm/max_map_count") >> most_mappings;
  return most_mappings / 4;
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
  std::byte* take(size_t bytes);
  void give_back(std::byte* start);
  bool is_below_limit() const { return slots_ < most_slots_; }

 private:
  struct Stretch {
    MutableByteSpan range;
    size_t used = 0;
    size_t slots = 0;
  };

  MutableByteSpan find_range(size_t bytes);
  void rest_if_unused(Stretch& stretch);

  const size_t page_bytes_ = getpagesize();
  const size_t most_slots_ = most_slots();
  const size_t resting_bytes_wanted_ = resting_bytes_wanted();
  std::atomic<size_t> slots_ = 0;

  std::mutex mutex_;
  std::map<std::byte*, Stretch> in_use_;
  Stretch* current_ = nullptr;
  std::deque<MutableByteSpan> resting_;  // Oldest first.
  size_t resting_bytes_ = 0;
};

std::byte* Addresses::take(size_t bytes) {
  const std::lock_guard lock(mutex_);
  const size_t with_gaps = bytes + 2 * page_bytes_;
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
  std::byte* const start = current_->range.data() + current_->used + page_bytes_;
  current_->used += page_bytes_ + bytes;
  ++current_->slots;
  ++slots_;
  return start;
}

void Addresses::give_back(std::byte* start) {
  const std::lock_guard lock(mutex_);
  Stretch& stretch = std::prev(in_use_.upper_bound(start))->second;
  --stretch.slots;
  --slots_;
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
  if (stretch.slots == 0 && &stretch != current_) {
    const MutableByteSpan range = stretch.range;
    in_use_.erase(range.data());
    make_inaccessible(range);
    resting_.push_back(range);
    resting_bytes_ += range.size();
  }
}

// Never destroyed, since slots may end while the process exits.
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
[[gnu::constructor]] void watch_forks() {
  pthread_atfork(nullptr, nullptr, [] { of_this_process = nullptr; });
}

MutableByteSpan pages_of(MutableByteSpan buffer) {
  return {buffer.data(), pool::round_up(buffer.size(), getpagesize())};
}

Error mapping_error() {
  Error error = errno_error("cannot map a slot (see ulimit -v and vm.max_map_count)");
  error.code = ErrorCode::kRefused;
  return error;
}

}  // namespace

Result<MutableByteSpan> map_slot(ByteSpan in_pool) {
  if (in_pool.empty()) {
    return MutableByteSpan();
  }
  const size_t bytes = pool::round_up(in_pool.size(), getpagesize());
  std::byte* const start = addresses().take(bytes);
  if (start == nullptr) {
    return mapping_error();
  }
  const MutableByteSpan buffer(start, in_pool.size());
  // With an old size of zero this makes a second mapping, and so needs no open file. Like the
  // first, it is kept from forked children and from core files.
  void* const source = const_cast<std::byte*>(in_pool.data());
  if (mremap(source, 0, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, start) == MAP_FAILED ||
      mprotect(start, bytes, PROT_READ | PROT_WRITE) != 0) {
    const Error error = mapping_error();
    unmap_slot(buffer);
    return error;
  }
  pool::add_fork_fence(pages_of(buffer));
  pool::map_ahead(buffer);  // Or each page's first write would fault.
  return buffer;
}

void unmap_slot(MutableByteSpan buffer) {
  if (!buffer.empty()) {
    make_inaccessible(pages_of(buffer));
    pool::remove_fork_fence(pages_of(buffer));
    addresses().give_back(buffer.data());
  }
}

bool may_map_more_slots() {
  return addresses().is_below_limit();
}

}  // namespace poolkv::client
