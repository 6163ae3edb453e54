#include "transfer/policy/inflight_limiter.h"

#include <algorithm>

namespace poolkv::transfer {
namespace {

// The limit is what the lane can bring in this time. It grows for as long as it comes sooner.
constexpr Duration kHorizon = 1ms;
constexpr uint64_t kLeastSize = 512 * kKiB;

// Reads that are late together may have waited for a core. One after another, they meet a queue.
constexpr unsigned kLateReadsThatImposeIt = 4;
constexpr Duration kTimeInForce = 1min;

// Late, or overdue, is this many times as long as it should take.
constexpr int kLateFactor = 4;
constexpr Duration kLongestHold = 50ms;

// Less might all be one burst, which even a slow link lets through at once.
constexpr uint64_t kLeastSampleBytes = 2 * kMiB;
constexpr Duration kLongestSample = 250ms;

}  // namespace

uint64_t InflightLimiter::size(Time now) const {
  return now < in_force_until_ ? size_in_force() : kNoLimit;
}

bool InflightLimiter::has_room(Time now) {
  const Time overdue = now - std::min(kLateFactor * std::max(usual_wait_, kHorizon), kLongestHold);
  while (!counted_.empty() && counted_.begin()->second.taken <= overdue) {
    stop_counting(counted_.begin()->first);
  }
  return counted_bytes_ < size(now);
}

InflightLimiter::Portion InflightLimiter::take(uint64_t bytes, Time now) {
  const bool is_sample_over =
      now - sample_start_ > kLongestSample && sample_bytes_ >= kLeastSampleBytes;
  if (bytes_under_way_ == 0 || is_sample_over) {
    sample_start_ = now;
    sample_bytes_ = 0;
  }
  const Portion portion{++last_serial_, bytes, now};
  counted_[portion.serial] = portion;
  counted_bytes_ += bytes;
  bytes_under_way_ += bytes;
  return portion;
}

void InflightLimiter::give_back(const Portion& portion, bool has_arrived, Time now) {
  bytes_under_way_ -= portion.bytes;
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

void InflightLimiter::note_small_read(Duration wait, Time now) {
  if (bytes_per_second_ == 0 || bytes_under_way_ <= size_in_force()) {
    return;  // A limit would have made no difference.
  }
  const bool is_late = in_seconds(wait) * bytes_per_second_ > kLateFactor * size_in_force();
  if (!is_late) {
    late_small_reads_ = 0;
  } else if (now - wait > last_late_small_read_) {
    last_late_small_read_ = now;
    ++late_small_reads_;
  }
  if (late_small_reads_ >= kLateReadsThatImposeIt) {
    in_force_until_ = now + kTimeInForce;
  }
}

void InflightLimiter::note_round_trip(Duration round_trip) {
  if (round_trip > 0s && (round_trip_ == 0s || round_trip < round_trip_)) {
    round_trip_ = round_trip;
  }
}

uint64_t InflightLimiter::size_in_force() const {
  const double bytes = bytes_per_second_ * in_seconds(kHorizon + 2 * round_trip_);
  return std::max(static_cast<uint64_t>(bytes), kLeastSize);
}

void InflightLimiter::stop_counting(uint64_t serial) {
  if (const auto entry = counted_.extract(serial)) {
    counted_bytes_ -= entry.mapped().bytes;
  }
}

}  // namespace poolkv::transfer
