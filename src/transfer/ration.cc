#include "transfer/ration.h"

#include <algorithm>

namespace poolkv::transfer {
namespace {

// The ration is what the lane can bring in this time. It grows for as long as it comes sooner.
const Duration kHorizon = (getenv("H") ? atoi(getenv("H")) : 1000) * 1us;
constexpr uint64_t kFirstSize = 4 * kMiB;
const uint64_t kLeastSize = (getenv("L") ? atoi(getenv("L")) : 512) * kKiB;

constexpr int kOverdueFactor = 4;
constexpr Duration kLongestHold = 50ms;

// Less might all be one burst, which even a slow link lets through at once.
constexpr uint64_t kLeastSampleBytes = 2 * kMiB;
constexpr Duration kLongestSample = 250ms;

}  // namespace

uint64_t Ration::size() const {
  if (bytes_per_second_ == 0) {
    return kFirstSize;
  }
  const double bytes = bytes_per_second_ * in_seconds(kHorizon + 2 * round_trip_);
  return std::max(static_cast<uint64_t>(bytes), kLeastSize);
}

bool Ration::has_room(Time now) {
  const Time overdue =
      now - std::min(kOverdueFactor * std::max(usual_wait_, kHorizon), kLongestHold);
  while (!counted_.empty() && counted_.begin()->second.taken <= overdue) {
    stop_counting(counted_.begin()->first);
  }
  return counted_bytes_ < size();
}

Ration::Portion Ration::take(uint64_t bytes, Time now) {
  const bool is_sample_over =
      now - sample_start_ > kLongestSample && sample_bytes_ >= kLeastSampleBytes;
  if (under_way_++ == 0 || is_sample_over) {
    sample_start_ = now;
    sample_bytes_ = 0;
  }
  const Portion portion{++last_serial_, bytes, now};
  counted_[portion.serial] = portion;
  counted_bytes_ += bytes;
  return portion;
}

void Ration::give_back(const Portion& portion, bool has_arrived, Time now) {
  --under_way_;
  stop_counting(portion.serial);
  if (!has_arrived) {
    return;
  }
  usual_wait_ += (now - portion.taken - usual_wait_) / 8;
  // Bytes asked for earlier may have lain in a socket, and would make the network look faster.
  if (portion.taken < sample_start_) {
    return;
  }
  sample_bytes_ += portion.bytes;
  if (sample_bytes_ >= kLeastSampleBytes && now > sample_start_) {
    const double rate = static_cast<double>(sample_bytes_) / in_seconds(now - sample_start_);
    bytes_per_second_ = std::max(bytes_per_second_, rate);
  }
}

void Ration::stop_counting(uint64_t serial) {
  if (const auto entry = counted_.extract(serial)) {
    counted_bytes_ -= entry.mapped().bytes;
  }
}

}  // namespace poolkv::transfer
