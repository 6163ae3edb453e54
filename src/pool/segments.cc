#include "pool/segments.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <optional>
#include <thread>

#include "base/thread.h"
#include "pool/available_memory.h"
#include "pool/backing.h"
#include "pool/numa.h"
#include "pool/overhead.h"

namespace poolkv::pool {
namespace {

// What one thread backs at a time.
constexpr uint64_t kStepBytes = 32 * kMiB;

Result<SharedMemory> map_kept(Fd file) {
  Result<Mapping> mapping = Mapping::of(file, size_of(file), Access::kReadWrite);
  if (!mapping) {
    return mapping.error();
  }
  return SharedMemory{std::move(file), *std::move(mapping)};
}

// Waits only while memory is coming back, as it does from the pool of an owner that has just ended.
Result<> await_memory(uint64_t needed) {
  AvailableMemory available = available_memory();
  while (available.bytes < needed) {
    std::this_thread::sleep_for(500ms);
    const uint64_t before = std::exchange(available, available_memory()).bytes;
    if (available.bytes < std::min(needed, before + 4 * kStepBytes)) {
      return Error{ErrorCode::kSystem,
                   "not enough memory: with its records and workers, the pool needs " +
                       std::to_string(needed / kMiB) + " MiB, and " + available.limited_by +
                       " has " + std::to_string(available.bytes / kMiB) +
                       " MiB available; give a smaller --pool, or free some memory"};
    }
  }
  return {};
}

// Gives how many of the bytes are in huge pages, or nothing if some are not backed.
std::optional<uint64_t> back(const SharedMemory& segment, uint64_t offset, bool collapse) {
  const uint64_t bytes = std::min(kStepBytes, segment.mapping.bytes().size() - offset);
  uint64_t huge = 0;
  for (uint64_t page = 0; collapse && page < bytes; page += kHugePageBytes) {
    huge += make_huge_page(segment, offset + page) ? kHugePageBytes : 0;
  }
  // Unlike fallocate, this also clears and maps the pages, and does not lock the whole file.
  const bool populated = madvise(segment.mapping.at<void>(offset), bytes, MADV_POPULATE_WRITE) == 0;
  if (!populated && !allocate(segment.file, offset, bytes)) {
    return std::nullopt;
  }
  return huge;
}

Result<> back_in_parallel(Segments& all, bool collapse) {
  std::vector<const SharedMemory*> segments;
  for (const SharedMemory& segment : all.memory) {
    if (has_lost_pages(segment)) {
      segments.push_back(&segment);
    }
  }
  // Neighbouring steps are in different files, so that the threads share few of the kernel's locks.
  const uint64_t steps_in_segment =
      round_up(all.memory[0].mapping.bytes().size(), kStepBytes) / kStepBytes;
  const uint64_t steps = steps_in_segment * segments.size();
  const std::vector<unsigned> nodes = nodes_to_spread_over();
  std::atomic<uint64_t> next = 0;
  std::atomic<uint64_t> huge_bytes = 0;
  std::atomic<bool> failed = false;
  const auto work = [&] {
    for (uint64_t step = next++; step < steps && !failed; step = next++) {
      const SharedMemory& segment = *segments[step % segments.size()];
      const uint64_t offset = step / segments.size() * kStepBytes;
      if (offset >= segment.mapping.bytes().size()) {
        continue;
      }
      const NodeTurn turn(nodes, offset / kStepBytes);
      if (const std::optional<uint64_t> huge = back(segment, offset, collapse)) {
        huge_bytes += *huge;
      } else {
        failed = true;
      }
    }
  };
  std::vector<std::jthread> helpers;
  while (helpers.size() + 1 < std::min<uint64_t>(steps, std::thread::hardware_concurrency())) {
    helpers.push_back(try_thread(work));
  }
  work();
  helpers.clear();
  if (failed) {
    return Error{ErrorCode::kSystem,
                 "not enough memory to back the pool; give a smaller --pool, or free some memory"};
  }
  all.huge_page_bytes += huge_bytes;
  return {};
}

}  // namespace

size_t segment_count(uint64_t pool_bytes) {
  return round_up(pool_bytes, kSegmentBytes) / kSegmentBytes;
}

uint64_t segment_bytes(uint64_t pool_bytes, size_t segment) {
  return round_up(std::min(kSegmentBytes, pool_bytes - segment * kSegmentBytes), kHugePageBytes);
}

bool has_lost_pages(const SharedMemory& segment) {
  struct stat file {};
  return fstat(segment.file.get(), &file) != 0 || file.st_blocks * S_BLKSIZE < file.st_size;
}

Result<Segments> create_segments(uint64_t pool_bytes, HugePages huge, KeptSegments kept) {
  Segments segments{.huge_page_bytes = kept.huge_page_bytes};
  std::vector<SharedMemory>& memory = segments.memory;
  for (Fd& file : kept.files) {
    Result<SharedMemory> segment = map_kept(std::move(file));
    if (!segment) {
      return segment.error();
    }
    memory.push_back(*std::move(segment));
  }
  // No file can grow, so a short one is copied. Those who still use it see no change.
  SharedMemory outgrown;
  if (!memory.empty() &&
      size_of(memory.back().file) < segment_bytes(pool_bytes, memory.size() - 1)) {
    outgrown = std::move(memory.back());
    memory.pop_back();
    segments.huge_page_bytes -= std::min(segments.huge_page_bytes, size_of(outgrown.file));
  }
  const size_t first_new = memory.size();
  const uint64_t new_bytes = pool_bytes - std::min(pool_bytes, first_new * kSegmentBytes);
  if (Result<> enough = await_memory(new_bytes + overhead(pool_bytes)); !enough) {
    return enough.error();
  }
  while (memory.size() < segment_count(pool_bytes)) {
    auto segment =
        share_memory("poolkv-pool", segment_bytes(pool_bytes, memory.size()), Writers::kAnyone);
    if (!segment) {
      return segment.error();
    }
    memory.push_back(*std::move(segment));
  }
  segments.is_locked = std::ranges::all_of(memory, lock_in_memory);
  if (Result<> backed = back_in_parallel(segments, huge == HugePages::kIfOffered); !backed) {
    return backed.error();
  }
  if (outgrown.file) {
    std::ranges::copy(outgrown.mapping.bytes(), memory[first_new].mapping.bytes().begin());
  }
  return segments;
}

}  // namespace poolkv::pool
