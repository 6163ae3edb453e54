#include "bench/replay/stores/buffers.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "base/check.h"

namespace poolkv::bench {
namespace {

constexpr size_t kHugePage = 2 * kMiB;
constexpr uint32_t kBuffersAhead = 2;
constexpr size_t kShareOfMachine = 6;  // As a divisor.

}  // namespace

Buffers::Buffers(const Needs& needs, Allocator allocator)
    : buffer_bytes_((needs.largest_request / kHugePage + 1) * kHugePage),
      allocator_(std::move(allocator)) {
  const size_t machine_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  size_t may_touch = machine_bytes / kShareOfMachine / needs.workers;
  while (free_.size() < std::min(needs.threads, kBuffersAhead)) {
    const size_t touched = std::min(buffer_bytes_, may_touch);
    std::memset(*free_.insert(free_.begin(), allocator_(buffer_bytes_)), 0, touched);
    may_touch -= touched;
  }
}

Buffers::Loan Buffers::borrow(std::span<const size_t> sizes) {
  const std::lock_guard lock(mutex_);
  if (free_.empty()) {
    free_.push_back(allocator_(buffer_bytes_));
  }
  std::byte* next = free_.back();
  free_.pop_back();
  Loan loan;
  loan.hold = {next, [this](std::byte* buffer) {
                 const std::lock_guard lock(mutex_);
                 free_.push_back(buffer);
               }};
  for (const size_t size : sizes) {
    loan.pieces.emplace_back(next, size);
    next += size;
  }
  return loan;
}

Buffers::Loan Buffers::borrow_filled(std::span<const size_t> sizes, const Filler& fill) {
  Loan loan = borrow(sizes);
  for (size_t index = 0; index < sizes.size(); ++index) {
    fill(index, loan.pieces[index]);
  }
  return loan;
}

std::byte* allocate_private(size_t bytes) {
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  POOLKV_CHECK(memory != MAP_FAILED);
  madvise(memory, bytes, MADV_HUGEPAGE);
  return static_cast<std::byte*>(memory);
}

}  // namespace poolkv::bench
