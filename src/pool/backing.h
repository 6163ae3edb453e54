// Gives shared memory its pages.
#pragma once

#include "pool/memory.h"

namespace poolkv::pool {

bool allocate(const Fd& file, uint64_t offset, uint64_t bytes);
bool make_huge_page(const SharedMemory& segment, uint64_t offset);
// Keeps each page out of swap from when this process first maps it. False beyond `ulimit -l`.
bool lock_in_memory(const SharedMemory& segment);

}  // namespace poolkv::pool
