#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"

namespace poolkv::bench {

// Waits from a nanosecond to over an hour, each kept to within 0.4%. It holds no pointers, so it
// may lie in shared memory. One writer at a time.
class Histogram {
 public:
  void record(Duration wait);
  void merge(const Histogram& other);

  uint64_t count() const { return count_; }
  // In microseconds, and 0 while empty. `fraction` is 0.99 for the p99.
  double percentile_us(double fraction) const;
  double mean_us() const;
  double max_us() const;

 private:
  static constexpr int kPrecisionBits = 7;
  static constexpr int kRangeBits = 42;

  static size_t bucket_of(uint64_t nanoseconds);
  static uint64_t middle_of(size_t bucket);

  std::array<uint64_t, (kRangeBits - kPrecisionBits + 1) << kPrecisionBits> buckets_{};
  uint64_t count_ = 0;
  uint64_t sum_ = 0;
  uint64_t max_ = 0;
};

}  // namespace poolkv::bench
