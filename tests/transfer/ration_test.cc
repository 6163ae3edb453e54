#include "transfer/ration.h"

#include <gtest/gtest.h>

namespace poolkv::transfer {
namespace {

// A lane that has brought 4 MB in 2 ms, and has 8 MB under way.
class RationTest : public testing::Test {
 protected:
  RationTest() {
    bring(4'000'000, 2ms);
    under_way_ = ration_.take(8'000'000, now_);
  }

  void bring(uint64_t bytes, Duration wait) {
    const Ration::Portion portion = ration_.take(bytes, now_);
    ration_.give_back(portion, /*has_arrived=*/true, now_ += wait);
  }

  void read_small(int times, Duration wait) {
    for (int i = 0; i < times; ++i) {
      ration_.note_small_read(wait, now_ += wait + 1us);
    }
  }

  void impose() {
    read_small(4, 10ms);
    ration_.give_back(under_way_, /*has_arrived=*/false, now_);
  }

  Ration ration_;
  Time now_{1h};
  Ration::Portion under_way_;
};

TEST_F(RationTest, IsImposedOnlyByLateReadsOneAfterAnother) {
  read_small(3, 10ms);
  read_small(1, 1ms);
  read_small(1, 10ms);
  for (int i = 0; i < 10; ++i) {
    ration_.note_small_read(10ms, now_);
  }
  EXPECT_EQ(ration_.size(now_), Ration::kNoLimit);
  read_small(3, 10ms);
  EXPECT_NEAR(ration_.size(now_), 2'000'000, 1);
  EXPECT_EQ(ration_.size(now_ + 1min), Ration::kNoLimit);
}

TEST_F(RationTest, IsNotImposedWhenLittleIsUnderWay) {
  ration_.give_back(under_way_, /*has_arrived=*/false, now_);
  read_small(10, 10ms);
  EXPECT_EQ(ration_.size(now_), Ration::kNoLimit);
}

TEST_F(RationTest, HasRoomAgainWhenBytesArriveOrAreOverdue) {
  impose();
  const Ration::Portion first = ration_.take(3'000'000, now_);
  EXPECT_FALSE(ration_.has_room(now_ += 2ms));
  ration_.give_back(first, /*has_arrived=*/true, now_);
  EXPECT_TRUE(ration_.has_room(now_));
  ration_.take(3'000'000, now_);
  EXPECT_FALSE(ration_.has_room(now_ + 3ms));
  EXPECT_TRUE(ration_.has_room(now_ + 5ms));
}

TEST_F(RationTest, GrowsWithTheBestRateAndNeverShrinks) {
  impose();
  bring(4'000'000, 1ms);
  bring(4'000'000, 100ms);
  EXPECT_NEAR(ration_.size(now_), 4'000'000, 1);
}

}  // namespace
}  // namespace poolkv::transfer
