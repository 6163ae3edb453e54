#include "owner/core/cluster/link_pace.h"

#include <gtest/gtest.h>

namespace poolkv::owner {
namespace {

Duration gap_after(const std::vector<Duration>& round_trips) {
  LinkPace pace;
  Time sent;
  for (const Duration round_trip : round_trips) {
    sent += protocol::kRenewalInterval;
    for (int shard = 0; shard < 16; ++shard) {
      pace.on_round_trip(sent, sent + round_trip);
    }
  }
  return pace.gap();
}

TEST(LinkPace, NeitherDistanceNorAHiccupSlowsALinkDown) {
  EXPECT_EQ(gap_after({30ms, 30ms, 31ms, 30ms}), 0s);
  EXPECT_EQ(gap_after({1ms, 1ms, 1ms, 500ms, 300ms}), 0s);
}

TEST(LinkPace, TheGapFollowsAStandingQueue) {
  EXPECT_EQ(gap_after({1ms, 12ms, 9ms, 11ms}), 8ms);
  EXPECT_EQ(gap_after({1ms, 200ms, 200ms, 200ms}), protocol::kLongestGap);
  EXPECT_EQ(gap_after({1ms, 200ms, 200ms, 200ms, 1ms}), 0s);
}

}  // namespace
}  // namespace poolkv::owner
