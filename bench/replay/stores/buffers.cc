#include "bench/replay/stores/buffers.h"

#include <sys/mman.h>

#include <cstring>

#include "base/check.h"

namespace poolkv::bench {
namespace {

constexpr size_t kHugePage = 2 * kMiB;

size_t whole_pages_above(size_t bytes) {
  return (bytes / kHugePage + 1) * kHugePage;
}

}  // namespace

Buffers::Buffers(const Needs& needs, Allocator allocator)
    : allocator_(std::move(allocator)), cold_loans_(needs.cold_buffers) {
  Arena& arena = add_arena(needs.buffer_bytes);
  arena.touched = whole_pages_above(needs.touched_bytes);
  std::memset(arena.memory.data(), 0, arena.touched);
}

Buffers::Loan Buffers::borrow(std::span<const size_t> sizes) {
  const std::lock_guard lock(mutex_);
  for (Arena& arena : arenas_) {
    if (std::optional<Loan> loan = lend(arena, sizes)) {
      return *std::move(loan);
    }
  }
  return *lend(add_arena(std::reduce(sizes.begin(), sizes.end())), sizes);
}

Buffers::Arena& Buffers::add_arena(size_t bytes) {
  bytes = whole_pages_above(bytes);
  return arenas_.emplace_back(Arena{.memory = {allocator_(bytes), bytes}});
}

// The lowest addresses go first, since they were used last.
std::optional<Buffers::Loan> Buffers::lend(Arena& arena, std::span<const size_t> sizes) {
  Loan loan;
  Ranges ranges;
  size_t end = 0;
  auto obstacle = arena.lent.begin();
  for (size_t start = 0; const size_t size : sizes) {
    for (; obstacle != arena.lent.end() && end + size > obstacle->first; ++obstacle) {
      start = end = obstacle->second;
    }
    if (end + size > arena.memory.size()) {
      return std::nullopt;
    }
    loan.pieces.push_back(arena.memory.subspan(end, size));
    end += size;
    if (end > start) {
      ranges[start] = end;
    }
  }
  if (end > arena.touched) {
    arena.touched = end;
    ++*cold_loans_;
  }
  arena.lent.insert(ranges.begin(), ranges.end());
  loan.hold = {&arena, [this, ranges = std::move(ranges)](Arena* lender) {
                 const std::lock_guard lock(mutex_);
                 for (const auto& range : ranges) {
                   lender->lent.erase(range.first);
                 }
               }};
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
