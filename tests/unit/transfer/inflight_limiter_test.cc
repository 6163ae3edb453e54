#include "transfer/policy/inflight_limiter.h"

#include <gtest/gtest.h>

namespace poolkv::transfer {
namespace {

// A lane that has brought 4 MB in 2 ms, and has 8 MB under way.
class InflightLimiterTest : public testing::Test {
 protected:
  InflightLimiterTest() {
    bring(4'000'000, 2ms);
    under_way_ = limiter_.take(8'000'000, now_);
  }

  void bring(uint64_t bytes, Duration wait) {
    const InflightLimiter::Portion portion = limiter_.take(bytes, now_);
    limiter_.give_back(portion, /*has_arrived=*/true, now_ += wait);
  }

  void read_small(int times, Duration wait) {
    for (int i = 0; i < times; ++i) {
      limiter_.note_small_read(wait, now_ += wait + 1us);
    }
  }

  void impose() {
    read_small(4, 10ms);
    limiter_.give_back(under_way_, /*has_arrived=*/false, now_);
  }

  InflightLimiter limiter_;
  Time now_{1h};
  InflightLimiter::Portion under_way_;
};

TEST_F(InflightLimiterTest, IsImposedOnlyByLateReadsOneAfterAnother) {
  read_small(3, 10ms);
  read_small(1, 1ms);
  read_small(1, 10ms);
  for (int i = 0; i < 10; ++i) {
    limiter_.note_small_read(10ms, now_);
  }
  EXPECT_EQ(limiter_.size(now_), InflightLimiter::kNoLimit);
  read_small(3, 10ms);
  EXPECT_NEAR(limiter_.size(now_), 2'000'000, 1);
  EXPECT_EQ(limiter_.size(now_ + 1min), InflightLimiter::kNoLimit);
}

TEST_F(InflightLimiterTest, IsNotImposedWhenLittleIsUnderWay) {
  limiter_.give_back(under_way_, /*has_arrived=*/false, now_);
  read_small(10, 10ms);
  EXPECT_EQ(limiter_.size(now_), InflightLimiter::kNoLimit);
}

TEST_F(InflightLimiterTest, HasRoomAgainWhenBytesArriveOrAreOverdue) {
  impose();
  const InflightLimiter::Portion first = limiter_.take(3'000'000, now_);
  EXPECT_FALSE(limiter_.has_room(now_ += 2ms));
  limiter_.give_back(first, /*has_arrived=*/true, now_);
  EXPECT_TRUE(limiter_.has_room(now_));
  limiter_.take(3'000'000, now_);
  EXPECT_FALSE(limiter_.has_room(now_ + 3ms));
  EXPECT_TRUE(limiter_.has_room(now_ + 5ms));
}

TEST_F(InflightLimiterTest, GrowsWithTheBestRateAndNeverShrinks) {
  impose();
  bring(4'000'000, 1ms);
  bring(4'000'000, 100ms);
  EXPECT_NEAR(limiter_.size(now_), 4'000'000, 1);
}

}  // namespace
}  // namespace poolkv::transfer
