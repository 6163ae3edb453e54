#include "bench/common/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace poolkv::bench {

// A bucket is named like a floating-point number: an exponent, then the leading bits.
size_t Histogram::bucket_of(uint64_t nanoseconds) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(nanoseconds)) - kPrecisionBits - 1);
  return (static_cast<size_t>(shift) << kPrecisionBits) + (nanoseconds >> shift);
}

uint64_t Histogram::middle_of(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
  const uint64_t lowest = (bucket - (shift << kPrecisionBits)) << shift;
  return lowest + (uint64_t{1} << shift) / 2;
}

void Histogram::record(Duration wait) {
  const uint64_t nanoseconds = std::clamp<int64_t>(wait.count(), 0, (int64_t{1} << kRangeBits) - 1);
  ++buckets_[bucket_of(nanoseconds)];
  ++count_;
  sum_ += nanoseconds;
  max_ = std::max(max_, nanoseconds);
}

void Histogram::merge(const Histogram& other) {
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    buckets_[bucket] += other.buckets_[bucket];
  }
  count_ += other.count_;
  sum_ += other.sum_;
  max_ = std::max(max_, other.max_);
}

double Histogram::percentile_us(double fraction) const {
  const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (static_cast<double>(seen) >= rank) {
      return static_cast<double>(std::min(middle_of(bucket), max_)) / 1e3;
    }
  }
  return max_us();
}

double Histogram::mean_us() const {
  return count_ == 0 ? 0 : static_cast<double>(sum_) / static_cast<double>(count_) / 1e3;
}

double Histogram::max_us() const {
  return static_cast<double>(max_) / 1e3;
}

}  // namespace poolkv::bench
