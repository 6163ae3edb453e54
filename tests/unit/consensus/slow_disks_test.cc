// Who leads where every master's disk is slow, as when all have their volumes on one array.
#include <gtest/gtest.h>

#include <numeric>

#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

class SlowDisksTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    fleet_.set_writing(false);
    ASSERT_TRUE(fleet_.run_until([&] { return fleet_.is_settled(); }));
    fleet_.set_writing(true);
    for (int master = 0; master < fleet_.size(); ++master) {
      fleet_[master].sync_time = 1500ms + master * 70ms;
    }
    fleet_.run(20s);
  }
  void TearDown() override { EXPECT_EQ(fleet_.history().violation, ""); }

  bool commits(Duration limit) {
    const size_t before = fleet_.committed(kShard);
    return fleet_.run_until([&] { return fleet_.committed(kShard) > before; }, limit);
  }

  Fleet fleet_{1, GetParam(), 2, GetParam()};
};

TEST_P(SlowDisksTest, TheGroupsKeepTheirLeadersAndCommit) {
  const uint64_t terms = fleet_.total(&Counters::terms_led);
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(commits(4s));
  }
  EXPECT_EQ(fleet_.total(&Counters::terms_led), terms);
}

TEST_P(SlowDisksTest, ALeaderThatFailsIsReplacedWithinAFewSyncs) {
  for (int round = 0; round < 5; ++round) {
    const int leader = fleet_.sure_leader(kShard).value();
    fleet_[leader].is_paused = true;
    fleet_.run(1s);
    ASSERT_TRUE(fleet_.run_until([&] { return fleet_.sure_leader(kShard).has_value(); }, 12s));
    fleet_[leader].is_paused = false;
    fleet_.run(10s);
  }
}

TEST_P(SlowDisksTest, ALeaderWhoseDiskStopsForGoodHandsOverToASlowOne) {
  const int leader = fleet_.sure_leader(kShard).value();
  fleet_[leader].is_disk_stalled = true;
  EXPECT_TRUE(
      fleet_.run_until([&] { return fleet_.sure_leader(kShard).value_or(leader) != leader; }, 15s));
}

TEST_P(SlowDisksTest, ALeaderThatIsNoLongerPlacedGoesThoughNoTransferTargetIsSteady) {
  const int leader = fleet_.sure_leader(kShard).value();
  std::vector<int> others(GetParam());
  std::iota(others.begin(), others.end(), 0);
  std::erase(others, leader);
  fleet_.place(kShard, others);
  EXPECT_TRUE(fleet_.run_until([&] { return fleet_.replicas(leader).size() == 1; }, 60s));
}

// Its own disk says nothing of how long the others take to vote.
TEST_P(SlowDisksTest, TheOnlyMasterWithAFastDiskGivesTheOthersTimeToVote) {
  const int leader = fleet_.sure_leader(kShard).value();
  const int fast = (leader + 1) % GetParam();
  fleet_.set_writing(false);
  for (int master = 0; master < fleet_.size(); ++master) {
    fleet_[master].sync_time = master == fast ? 0ms : 2500ms;
  }
  fleet_[leader].is_paused = true;
  fleet_.run(1s);
  EXPECT_TRUE(fleet_.run_until([&] { return fleet_.sure_leader(kShard).has_value(); }, 30s));
}

INSTANTIATE_TEST_SUITE_P(Masters, SlowDisksTest, testing::Values(3, 5));

}  // namespace
}  // namespace poolkv::consensus
