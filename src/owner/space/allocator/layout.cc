#include "owner/space/allocator/layout.h"

#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "pool/shared_index_writer.h"

namespace poolkv::owner {

Layout::Layout(uint64_t pool_bytes)
    : page_bytes_(getpagesize()),
      bytes_(pool_bytes / page_bytes_ * page_bytes_),
      smallest_block_(std::max(pool::smallest_block(pool_bytes), page_bytes_)) {
  for (uint64_t offset = 0; offset < bytes_; offset += pool::kSegmentBytes) {
    holes_.add(segment_at(offset));
    free_ranges_.add(segment_at(offset));
  }
}

uint32_t Layout::footprint(uint32_t size) const {
  const uint64_t aligned = (size + page_bytes_ - 1) / page_bytes_ * page_bytes_;
  return static_cast<uint32_t>(std::clamp<uint64_t>(aligned, smallest_block_, UINT32_MAX));
}

uint64_t Layout::largest_size_in(uint64_t bytes) const {
  return bytes < smallest_block_ ? 0 : bytes / page_bytes_ * page_bytes_;
}

void Layout::occupy(Range range, SlotId slot) {
  holes_.remove(range);
  free_ranges_.remove(range);
  by_end_.emplace(range.end, Entry{static_cast<uint32_t>(range.size()), slot});
}

void Layout::restore(Range range, SlotId slot, uint64_t next) {
  by_end_.emplace_hint(by_end_.end(), range.end, Entry{static_cast<uint32_t>(range.size()), slot});
  adjoining_bytes_ += range.size();
  if (range.end != next || next % pool::kSegmentBytes == 0) {
    const Range run{range.end - std::exchange(adjoining_bytes_, 0), range.end};
    holes_.remove(run);
    free_ranges_.remove(run);
  }
}

void Layout::vacate(Range range) {
  POOLKV_CHECK(by_end_.erase(range.end) == 1);
  holes_.add(range);
  free_ranges_.add(range);
}

std::optional<Layout::Occupant> Layout::first_in(Range range) const {
  const auto found = by_end_.upper_bound(range.begin);
  if (range.begin >= range.end || found == by_end_.end()) {
    return std::nullopt;
  }
  const auto& [end, entry] = *found;
  const Occupant occupant{{end - entry.size, end}, entry.slot};
  return occupant.range.overlaps(range) ? std::optional(occupant) : std::nullopt;
}

Range Layout::segment_at(uint64_t offset) const {
  const uint64_t begin = offset - offset % pool::kSegmentBytes;
  return {begin, std::min(bytes_, begin + pool::kSegmentBytes)};
}

}  // namespace poolkv::owner
