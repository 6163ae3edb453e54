#include "transfer/policy/backlog_meter.h"

#include <gtest/gtest.h>

namespace poolkv::transfer {
namespace {

class BacklogMeterTest : public testing::Test {
 protected:
  // With its overhead, such a transfer counts as one MiB.
  void tell(uint32_t peer, Duration took, uint64_t bytes = 768 * kKiB) {
    meter_.note(Incarnation{peer}, bytes, took, now_);
  }

  BacklogMeter meter_;
  Time now_{1s};
};

TEST_F(BacklogMeterTest, OneSlowPeerSaysNothingOfThisOwner) {
  tell(1, 80ms);
  EXPECT_EQ(meter_.backlog(), 0s);
  tell(2, 1ms);
  for (int again = 0; again < 100; ++again) {
    tell(1, 8s, 100 * kMiB);
  }
  EXPECT_EQ(meter_.backlog(), 1ms);
}

TEST_F(BacklogMeterTest, FollowsMostOfItsPeersUpAndDown) {
  for (uint32_t peer = 1; peer <= 100; ++peer) {
    tell(peer, 1ms);
  }
  for (uint32_t peer = 1; peer <= 3; ++peer) {
    EXPECT_EQ(meter_.backlog(), 1ms);
    tell(peer, 50ms);
  }
  EXPECT_EQ(meter_.backlog(), 50ms);
  for (uint32_t turn = 0; turn < 90; ++turn) {
    tell(1 + turn % 3, 1ms);
  }
  EXPECT_LT(meter_.backlog(), 2ms);
}

TEST_F(BacklogMeterTest, IgnoresWhatIsTinyOrCannotBe) {
  for (uint32_t peer = 1; peer <= 3; ++peer) {
    tell(peer, 1s, 100);
    tell(peer, -1s);
    tell(peer, Duration::max());
  }
  EXPECT_EQ(meter_.backlog(), 0s);
}

TEST_F(BacklogMeterTest, AnOwnerThatAllAvoidBecomesUnknown) {
  tell(1, 50ms);
  tell(2, 50ms);
  meter_.forget_old(now_ + BacklogMeter::kMemory - 1ms);
  EXPECT_EQ(meter_.backlog(), 50ms);
  meter_.forget_old(now_ + BacklogMeter::kMemory);
  EXPECT_EQ(meter_.backlog(), 0s);
}

}  // namespace
}  // namespace poolkv::transfer
