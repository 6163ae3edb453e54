#include "master/core/admission/admission_queue.h"

#include <gtest/gtest.h>

namespace poolkv::master {
namespace {

constexpr size_t kTurn = 10;

class AdmissionQueueTest : public testing::Test {
 protected:
  void add(size_t count) {
    for (; count > 0; --count) {
      line_.add({.link = LinkId{added_++}});
    }
  }

  void serve_after(Duration pause) {
    const auto turn = line_.take_turn(now_ += pause);
    EXPECT_LE(turn.size(), kTurn);
    for (const Request& request : turn) {
      EXPECT_EQ(request.link, LinkId{served_++});
    }
  }

  AdmissionQueue line_{kTurn};
  Time now_;
  uint32_t added_ = 0;
  uint32_t served_ = 0;
};

TEST_F(AdmissionQueueTest, ABurstIsServedInOrderAndIsNoOverload) {
  serve_after(1h);
  add(95);
  while (line_.size() > 0) {
    EXPECT_FALSE(line_.is_overloaded());
    serve_after(10ms);
  }
  EXPECT_EQ(served_, 95);
}

TEST_F(AdmissionQueueTest, ALineThatStaysLongIsAnOverloadUntilItIsShort) {
  for (int round = 0; round < 100; ++round) {
    add(2 * kTurn);
    serve_after(10ms);
  }
  EXPECT_TRUE(line_.is_overloaded());
  while (line_.size() > kTurn) {
    serve_after(10ms);
  }
  EXPECT_FALSE(line_.is_overloaded());
}

TEST_F(AdmissionQueueTest, TurnsShrinkWhileRoundsAreSlowAndThenGrowBack) {
  add(100 * kTurn);
  for (const Duration round : {100ms, 10ms}) {
    for (int count = 0; count < 20; ++count) {
      serve_after(round);
    }
    EXPECT_EQ(line_.take_turn(now_ += round).size(), round == 10ms ? kTurn : 1);
    served_ = added_ - line_.size();
  }
}

}  // namespace
}  // namespace poolkv::master
