#include "bench/common/histogram.h"

#include <gtest/gtest.h>

namespace poolkv::bench {
namespace {

TEST(Histogram, KeepsEveryScaleWithinItsPrecision) {
  for (Duration wait = 1ns; wait < 1h; wait += wait / 7 + 1ns) {
    Histogram waits;
    waits.record(wait);
    waits.record(1h);
    const double expected = in_seconds(wait) * 1e6;
    EXPECT_NEAR(waits.percentile_us(0.5), expected, expected * 0.004);
  }
}

TEST(Histogram, MergesAndRanks) {
  Histogram odd;
  Histogram even;
  for (int wait = 1; wait <= 1000; ++wait) {
    (wait % 2 == 0 ? even : odd).record(wait * 1us);
  }
  odd.merge(even);
  EXPECT_EQ(odd.count(), 1000);
  EXPECT_NEAR(odd.percentile_us(0.99), 990, 4);
  EXPECT_DOUBLE_EQ(odd.mean_us(), 500.5);
  EXPECT_DOUBLE_EQ(odd.max_us(), 1000);
}

}  // namespace
}  // namespace poolkv::bench
