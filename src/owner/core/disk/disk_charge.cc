#include "owner/core/disk/disk_charge.h"

#include <numeric>

namespace poolkv::owner {

void DiskCharge::set(SlotId slot, uint32_t pages, Kind kind) {
  const Share before = std::exchange(shares_[slot], {pages, kind});
  unwritten_[raw(before.kind)] -= before.pages;
  unwritten_[raw(kind)] += pages;
}

uint64_t DiskCharge::total() const {
  return std::reduce(unwritten_.begin(), unwritten_.end(), rows_.pages_in_use());
}

uint64_t DiskCharge::uncharged_pages() const {
  return rows_.pages() - std::min<uint64_t>(rows_.pages(), total());
}

bool DiskCharge::has_room_for(uint32_t size, uint64_t cleared_pages) const {
  return !limit_ || (total() + pages_for(size) <= *limit_ + cleared_pages && could_hold(size));
}

bool DiskCharge::could_hold(uint32_t size) const {
  return !limit_ ||
         (pinned_pages() + pages_for(size) <= rows_.pages() && rows_.fits_between_pins(size));
}

void DiskCharge::impose() {
  const uint64_t pages = rows_.pages();
  const uint64_t needed = total() > pages ? total() + headroom() : pages;
  limit_ = std::min(limit_.value_or(needed), needed);
}

void DiskCharge::add_demand(uint32_t size) {
  const uint64_t most = std::max<uint64_t>(rows_.pages() / kDiskPerDemand, pages_for(size));
  demand_ = std::max(demand_, std::min(demand_ + pages_for(size), most));
}

}  // namespace poolkv::owner
