#include "owner/space/eviction/headroom.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "owner/space/tuning.h"

namespace poolkv::owner {

void Headroom::note_allocated(uint64_t size, uint64_t fetched, bool counts_for_rate, Time now) {
  const double memory = in_seconds(kRateMemory);
  bytes_per_second_ *= std::exp(-in_seconds(now - std::exchange(last_allocated_, now)) / memory);
  bytes_per_second_ += counts_for_rate ? static_cast<double>(size) / memory : 0;
  if (++allocations_ % kSizeMemory == 0) {
    last_round_ = std::exchange(this_round_, {});
  }
  this_round_ = {std::min(this_round_.smallest, size), std::max(this_round_.largest, size),
                 std::max(this_round_.most_fetched, fetched)};
  mean_size_ += (static_cast<double>(size) - mean_size_) /
                static_cast<double>(std::min(allocations_, kSizeMemory / 8));
}

// A read wants all its room at once, and would wait for a round of evictions if any were lacking.
uint64_t Headroom::bytes() const {
  const auto meanwhile = static_cast<uint64_t>(bytes_per_second_ * in_seconds(kHeadroomLasts));
  const uint64_t at_once = std::max(this_round_.most_fetched, last_round_.most_fetched);
  return std::clamp(meanwhile + at_once, pool_bytes_ / kLeastHeadroom, pool_bytes_ / kMostHeadroom);
}

uint64_t Headroom::tolerable_fragments() const {
  return std::max(pool_bytes_ / kTolerableFragments, 2 * bytes());
}

uint64_t Headroom::fragment_size() const {
  const uint64_t smallest = std::min(this_round_.smallest, last_round_.smallest);
  return allocations_ == 0 ? 0 : std::max(smallest, static_cast<uint64_t>(mean_size_ * 2 / 3));
}

uint64_t Headroom::large_size() const {
  return std::min(std::max(this_round_.largest, last_round_.largest), bytes());
}

}  // namespace poolkv::owner
