#include "owner/space/eviction/headroom.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "owner/space/tuning.h"

namespace poolkv::owner {

void Headroom::note_allocated(uint64_t size, Time now) {
  const double memory = in_seconds(kRateMemory);
  bytes_per_second_ *= std::exp(-in_seconds(now - std::exchange(last_allocated_, now)) / memory);
  bytes_per_second_ += static_cast<double>(size) / memory;
  // Only now, so that streams alone never cause an eviction.
  for_streams_ = std::min(static_cast<uint64_t>(mean_stream_), pool_bytes_ / kMostForStreams);
}

void Headroom::note_size(uint64_t size) {
  if (++allocations_ % kSizeMemory == 0) {
    last_round_ = std::exchange(this_round_, {});
  }
  this_round_ = {std::min(this_round_.smallest, size), std::max(this_round_.largest, size)};
  mean_size_ += (static_cast<double>(size) - mean_size_) /
                static_cast<double>(std::min(allocations_, kSizeMemory / 8));
}

void Headroom::note_stream(uint64_t bytes) {
  const auto window = static_cast<double>(std::min(bytes, kLargestReadWindow));
  mean_stream_ += (window - mean_stream_) / kStreamMemory;
}

uint64_t Headroom::bytes() const {
  const auto meanwhile = static_cast<uint64_t>(bytes_per_second_ * in_seconds(kHeadroomLasts));
  const uint64_t least = std::max(pool_bytes_ / kLeastHeadroom, for_streams_) + reserve() / 2;
  return std::clamp(reserve() + meanwhile, least, pool_bytes_ / kMostHeadroom);
}

uint64_t Headroom::reserve() const {
  return std::min(pool_bytes_ / kPoolPerReserve, kLargestReserve);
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

uint64_t Headroom::large_ranges() const {
  const uint64_t size = large_size();
  if (size == 0) {
    return 0;
  }
  return std::max(std::clamp<uint64_t>(bytes() / 2 / size, 1, kMostLargeRanges),
                  std::min(reserve() / size, kMostRangesForReads));
}

}  // namespace poolkv::owner
