#include "owner/core/cluster/slow_masters.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "consensus/election/reach.h"
#include "protocol/timing.h"

namespace poolkv::owner {
namespace {

constexpr LinkId kFirst{1};

class SlowMastersTest : public testing::Test {
 protected:
  void answer(Duration first, Duration others) {
    masters_.on_answer(kFirst, first);
    masters_.on_answer(LinkId{2}, others);
    masters_.on_answer(LinkId{3}, others);
    masters_.end_round();
  }

  void answer_for(Duration span, Duration first, Duration others) {
    for (; span > 0s; span -= protocol::kRenewalInterval) {
      answer(first, others);
    }
  }

  Duration time_to_recover() {
    Duration time{};
    for (; masters_.is_slow(kFirst); time += protocol::kRenewalInterval) {
      answer(5ms, 5ms);
    }
    return time;
  }

  SlowMasters masters_;
};

TEST_F(SlowMastersTest, OneThatIsAlwaysLateIsSlowAndStaysSoForAWhile) {
  answer_for(1s, 120ms, 5ms);
  EXPECT_TRUE(masters_.is_slow(kFirst));
  EXPECT_FALSE(masters_.is_slow(LinkId{2}));
  answer_for(60s, 120ms, 5ms);
  EXPECT_EQ(time_to_recover(), 20s);
}

TEST_F(SlowMastersTest, OneThatIsRunInScrapsIsSlowThoughSomeAnswersArePrompt) {
  for (int round = 0; round < 200; ++round) {
    answer(100ms - 6ms * (round % 17), 5ms);
    EXPECT_TRUE(round < 5 || masters_.is_slow(kFirst)) << round;
  }
}

TEST_F(SlowMastersTest, OneStallIsForgottenBeforeAnyGroupWouldMove) {
  answer(3s, 5ms);
  EXPECT_TRUE(masters_.is_slow(kFirst));
  EXPECT_LT(time_to_recover(), consensus::kPoorReachFor);
}

TEST_F(SlowMastersTest, NoneIsSlowWhereAllAreLate) {
  answer_for(60s, 300ms, 100ms);
  EXPECT_FALSE(masters_.is_slow(kFirst));
}

// As on a machine with far more threads than cores, where each master is now prompt and now not.
TEST_F(SlowMastersTest, NoneIsSlowWhereAllAreErratic) {
  Random random(1);
  int slow_rounds = 0;
  for (int round = 0; round < 5000; ++round) {
    for (const LinkId link : {kFirst, LinkId{2}, LinkId{3}}) {
      masters_.on_answer(
          link, 5ms + 1ms * static_cast<int>(random.below(3) == 0 ? random.below(400) : 0));
    }
    masters_.end_round();
    slow_rounds += masters_.is_slow(kFirst) ? 1 : 0;
  }
  EXPECT_LT(slow_rounds, 100);
}

}  // namespace
}  // namespace poolkv::owner
