// Consensus never waits for a state machine that is slow to carry out its entries.
#include <gtest/gtest.h>

#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

class SlowMachinesTest : public testing::Test {
 protected:
  void SetUp() override {
    settle();
    leader_ = fleet_.sure_leader(kShard).value();
    follower_ = (leader_ + 1) % fleet_.size();
    fleet_.set_writing(true);
  }
  void TearDown() override {
    settle();
    EXPECT_EQ(fleet_.history().violation, "");
  }

  void settle() {
    fleet_.set_writing(false);
    ASSERT_TRUE(fleet_.run_until([&] { return fleet_.is_settled(); }));
  }
  ListMachine& machine(int master) { return fleet_[master].lists->at(kShard); }

  Fleet fleet_{1, 3, 2, 3};
  int leader_ = 0;
  int follower_ = 0;
};

TEST_F(SlowMachinesTest, ALeaderKeepsItsLeaseAndTellsOnlyOfWhatItHasFinished) {
  const uint64_t terms = fleet_.total(&Counters::terms_led);
  const size_t finished = machine(leader_).size();
  machine(leader_).fall_behind();
  EXPECT_FALSE(fleet_.run_until([&] { return fleet_.sure_leader(kShard) != leader_; }, 3s));
  EXPECT_GT(machine(leader_).size(), finished);
  EXPECT_LE(machine(follower_).size(), finished);
  EXPECT_EQ(fleet_.sound_voters(leader_, kShard).size(), 3);
  EXPECT_EQ(fleet_.total(&Counters::terms_led), terms);
  machine(leader_).catch_up();
}

TEST_F(SlowMachinesTest, AFollowerThatIsBackedUpTakesNoMore) {
  machine(follower_).fall_behind();
  fleet_.run(5s);
  const size_t taken = machine(follower_).size();
  const size_t committed = fleet_.committed(kShard);
  fleet_.run(1s);
  EXPECT_EQ(machine(follower_).size(), taken);
  EXPECT_GT(fleet_.committed(kShard), committed);
  machine(follower_).catch_up();
}

TEST_F(SlowMachinesTest, SnapshotsAreSavedAndSentOnceTheyAreReady) {
  fleet_.crash(follower_);
  fleet_.run(15s);
  machine(leader_).fall_behind();
  fleet_.start(follower_);
  fleet_.run(5s);
  EXPECT_LT(machine(follower_).size(), machine(leader_).size());
  const uint64_t saved = fleet_.status(leader_).counters.snapshots_saved;
  fleet_.run(2s);
  EXPECT_EQ(fleet_.status(leader_).counters.snapshots_saved, saved);

  machine(leader_).catch_up();
  fleet_.run(2s);
  EXPECT_GT(fleet_.status(leader_).counters.snapshots_saved, saved);
}

}  // namespace
}  // namespace poolkv::consensus
