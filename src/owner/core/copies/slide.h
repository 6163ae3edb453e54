// Slides a block down over its own bytes, so that a successor can finish what a kill has cut short.
#pragma once

#include <atomic>
#include <functional>

#include "owner/core/copies/copy_table.h"

namespace poolkv::owner {

// The latest slide, in memory that outlives the process. Nothing relies on it unchecked.
struct SlideProgress {
  std::atomic<uint64_t> from;
  std::atomic<uint64_t> to;
  std::atomic<uint32_t> done;  // These first bytes are in their new place, and the rest in the old.
};

using PoolBytes = std::function<MutableByteSpan(Extent)>;

// The block's row names its old place until this has returned.
void slide_down(SlideProgress& progress, const PoolBytes& pool, Extent from, uint64_t to);
// For a table that has just been opened.
void finish_slide(SlideProgress& progress, const PoolBytes& pool, CopyTable& table);

}  // namespace poolkv::owner
