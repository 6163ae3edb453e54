#pragma once

#include <vector>

#include "pool/memory.h"

namespace poolkv::pool {

// Transparent ones. Reserved ones (hugetlbfs) are never used: they cannot be mapped a slot at a
// time, and a worker that punched a hole in them could make the owner fault.
enum class HugePages { kIfOffered, kNever };

// The memory that holds the values.
struct Segments {
  std::vector<SharedMemory> memory;
  uint64_t huge_page_bytes = 0;  // How much of it lies in huge pages.
  bool is_locked = false;        // Out of swap.
};

// Those of a predecessor's pool, which was no larger.
struct KeptSegments {
  std::vector<Fd> files;
  uint64_t huge_page_bytes = 0;
};

bool has_lost_pages(const SharedMemory& segment);

size_t segment_count(uint64_t pool_bytes);
uint64_t segment_bytes(uint64_t pool_bytes, size_t segment);

// Backs every page now, on all cores and NUMA nodes, so that too little memory is an error here and
// not a signal later. The kept bytes stay at their offsets.
Result<Segments> create_segments(uint64_t pool_bytes, HugePages huge, KeptSegments kept = {});

}  // namespace poolkv::pool
