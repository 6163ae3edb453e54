#include "owner/core/disk/admission.h"

#include <algorithm>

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

bool is_admitted(const DiskCandidate& candidate, double pressure) {
  return lot_of(candidate) < 2 * (1 - pressure);
}

void WriteDebt::add(uint32_t value_size, Time now) {
  bytes_ = limit_ > 0 ? bytes_at(now) + 1.0 * kDiskPageBytes * disk_pages_for(value_size) : 0;
  as_of_ = now;
}

double WriteDebt::pressure(uint64_t further_bytes, Time now) const {
  const double bytes = bytes_at(now) + static_cast<double>(further_bytes);
  return limit_ > 0 ? bytes / (limit_ * in_seconds(kDiskWriteBurst)) : 0;
}

double WriteDebt::bytes_at(Time now) const {
  return std::max(0.0, bytes_ - in_seconds(now - as_of_) * limit_);
}

}  // namespace poolkv::owner
