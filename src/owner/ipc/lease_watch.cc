#include "owner/ipc/lease_watch.h"

#include <algorithm>

namespace poolkv::owner {
namespace {

constexpr uint32_t kSlotsInALook = 16384;
constexpr size_t kMostFollowed = 64;

}  // namespace

Duration LeaseWatch::oldest(const pool::LeaseTable& leases, uint32_t slots_used, Time now) {
  std::erase_if(held_, [&](const Held& held) { return !leases.holds(held.slot); });
  const uint32_t end = std::min(next_slot_ + kSlotsInALook, slots_used);
  for (; next_slot_ < end && held_.size() < kMostFollowed; ++next_slot_) {
    const SlotId slot{next_slot_};
    if (leases.holds(slot) && std::ranges::count(held_, slot, &Held::slot) == 0) {
      held_.push_back({slot, now});
    }
  }
  if (next_slot_ == slots_used) {
    next_slot_ = 0;
  }
  return held_.empty() ? Duration() : now - held_.front().since;
}

}  // namespace poolkv::owner
