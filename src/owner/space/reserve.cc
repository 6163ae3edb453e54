#include "owner/space/reserve.h"

#include <algorithm>

#include "owner/space/trial.h"

namespace poolkv::owner {
namespace {

constexpr uint64_t kRequestsPerRound = 512;
constexpr uint64_t kRequestsInMean = 64;

}  // namespace

void Reserve::note_request(uint64_t size, uint64_t in_flight) {
  burst_ = std::max<double>(in_flight, burst_ * (1 - 1.0 / 2048));
  if (++requests_ % kRequestsPerRound == 0) {
    largest_before_ = largest_;
    largest_ = 0;
  }
  largest_ = std::max(largest_, size);
  mean_size_ += (static_cast<double>(size) - mean_size_) /
                static_cast<double>(std::min(requests_, kRequestsInMean));
}

uint64_t Reserve::bytes() const {
  return std::clamp(
      uint64_t(TRIAL(NL, 2) * large_size()),
      uint64_t(std::clamp(burst_, pool_bytes_ / TRIAL(RES, 64), pool_bytes_ / TRIAL(FRES, 28))),
      pool_bytes_ / 8);
}

uint64_t Reserve::large_size() const {
  return std::min(std::max(largest_, largest_before_), pool_bytes_ / 16);
}

uint64_t Reserve::large_count() const {
  return large_size() == 0 ? 0 : std::min(uint64_t(TRIAL(ROOMS, 8)), bytes() / 2 / large_size());
}

}  // namespace poolkv::owner
