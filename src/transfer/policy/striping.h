// How far to spread a lane's work over links. The figures are in journal/striping.md.
#pragma once

#include <algorithm>
#include <cmath>

#include "transfer/transport.h"

namespace poolkv::transfer {

// The bytes that one link should carry. With n links the work takes bytes / n, and each link costs
// wake-ups at both ends, so the best n grows as the square root of the bytes.
inline uint64_t link_share(uint64_t value_bytes, uint64_t bytes_under_way, Urgency lane,
                           unsigned threads) {
  // In bytes. For a save, cores are worth more than haste.
  const double cost_of_a_link = lane <= Urgency::kLargeRead ? 128 * kKiB : 2 * kMiB;
  constexpr uint64_t kLeastShare = 384 * kKiB;
  const auto best = static_cast<uint64_t>(std::sqrt(cost_of_a_link * bytes_under_way));
  // A value in company has its parallel streams already. A save's run stays on one link, where it
  // wakes each end once.
  const uint64_t others = bytes_under_way - value_bytes;
  const uint64_t company = lane == Urgency::kSave ? std::min<uint64_t>(2 * others, 24 * kMiB)
                                                  : std::min<uint64_t>(others, 2 * kMiB);
  return std::max({best, kLeastShare, company, bytes_under_way / threads});
}

// Equal pieces of whole pages, none much smaller than the share.
constexpr uint64_t piece_size(uint64_t value_bytes, uint64_t share) {
  constexpr uint64_t kPageBytes = 4 * kKiB;
  const uint64_t pieces = std::max<uint64_t>(value_bytes / share, 1);
  const uint64_t pages = (value_bytes + kPageBytes - 1) / kPageBytes;
  return (pages + pieces - 1) / pieces * kPageBytes;
}

}  // namespace poolkv::transfer
