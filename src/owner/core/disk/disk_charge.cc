#include "owner/core/disk/disk_charge.h"

#include <numeric>

namespace poolkv::owner {

void DiskCharge::set(SlotId slot, uint32_t pages, Kind kind) {
  const Share before = std::exchange(shares_[slot], {pages, kind});
  unwritten_[raw(before.kind)] -= before.pages;
  unwritten_[raw(kind)] += pages;
  largest_ = std::max(largest_, pages);
}

uint64_t DiskCharge::capacity_with(uint32_t largest_pages) const {
  const uint64_t gaps = std::max<size_t>(rows_.drives_in_service(), 1) - 1;
  const uint64_t pages = rows_.pages();
  return pages - std::min(pages, gaps * (std::max(largest_pages, 1U) - 1));
}

uint64_t DiskCharge::total() const {
  return std::reduce(unwritten_.begin(), unwritten_.end(), rows_.pages_in_use());
}

uint64_t DiskCharge::uncharged_pages() const {
  return capacity() - std::min(capacity(), total());
}

bool DiskCharge::has_room_for(uint32_t size, uint64_t cleared_pages) const {
  if (!limit_) {
    return true;
  }
  const uint64_t more_gaps =
      capacity_at_limit_ -
      std::min(capacity_at_limit_, capacity_with(std::max(largest_, pages_for(size))));
  return total() + pages_for(size) + more_gaps <= *limit_ + cleared_pages && could_hold(size);
}

bool DiskCharge::fits_beside_pins(uint32_t size) const {
  return pinned_pages() + pages_for(size) <= capacity_with(pages_for(size));
}

void DiskCharge::impose() {
  if (demand_ == 0 && total() == rows_.pages_in_use()) {
    largest_ = 0;
  }
  const uint64_t pages = capacity_at_limit_ = capacity();
  const uint64_t needed = total() > pages ? total() + headroom() : pages;
  limit_ = std::clamp(limit_.value_or(needed), pages, needed);
}

void DiskCharge::add_demand(uint32_t size) {
  const uint64_t most = std::max<uint64_t>(rows_.pages() / kDiskPerDemand, pages_for(size));
  largest_ = could_hold(size) ? std::max(largest_, pages_for(size)) : largest_;
  demand_ = std::max(demand_, std::min(demand_ + pages_for(size), most));
}

}  // namespace poolkv::owner
