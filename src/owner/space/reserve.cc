#include "owner/space/reserve.h"

#include <algorithm>

namespace poolkv::owner {
namespace {

constexpr uint64_t kRequestsPerRound = 512;
constexpr uint64_t kRequestsInMean = 64;
constexpr uint64_t kMostLargeRooms = 8;

}  // namespace

void Reserve::note_request(uint64_t size) {
  if (++requests_ % kRequestsPerRound == 0) {
    largest_before_ = largest_;
    largest_ = 0;
  }
  largest_ = std::max(largest_, size);
  mean_size_ += (static_cast<double>(size) - mean_size_) /
                static_cast<double>(std::min(requests_, kRequestsInMean));
}

uint64_t Reserve::bytes() const {
  return std::clamp(3 * large_size(), pool_bytes_ / 32, pool_bytes_ / 8);
}

uint64_t Reserve::large_size() const {
  return std::min(std::max(largest_, largest_before_), pool_bytes_ / 16);
}

uint64_t Reserve::large_count() const {
  return large_size() == 0 ? 0 : std::min(kMostLargeRooms, bytes() / 2 / large_size());
}

}  // namespace poolkv::owner
