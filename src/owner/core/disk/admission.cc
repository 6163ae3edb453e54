#include "owner/core/disk/admission.h"

#include <utility>

#include "base/scramble.h"
#include "owner/core/disk/drive.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

namespace {

// From 0 to 1. Every value that has been wanted again comes before all that have not.
double lot_of(const DiskCandidate& candidate) {
  using enum DiskCandidate::Occasion;
  const WriteId id = candidate.value.id;
  const uint64_t chain = scramble(raw(id.writer)) + id.sequence - candidate.position.index;
  const double draw = static_cast<double>(scramble(chain) >> 11) * 0x1p-53;
  return candidate.occasion == kPinned ? 0 : (draw + (candidate.occasion == kReused ? 0 : 1)) / 2;
}

}  // namespace

bool DiskAdmission::admit(const DiskCandidate& candidate, double backlog, Time now) {
  debt_ = std::max(0.0, debt_ - in_seconds(now - std::exchange(debt_as_of_, now)) * limit_);
  const double burst = limit_ > 0 ? debt_ / (limit_ * in_seconds(kDiskWriteBurst)) : 0;
  // All, until half of the burst or of the backlog is used up, and none once the whole is.
  if (lot_of(candidate) >= 2 * (1 - std::max(backlog, burst))) {
    return false;
  }
  debt_ += limit_ > 0 ? 1.0 * kDiskPageBytes * disk_pages_for(candidate.value.size) : 0;
  return true;
}

}  // namespace poolkv::owner
