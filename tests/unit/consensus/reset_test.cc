// An operator starts a group again, empty.
#include "unit/consensus/node_fixture.h"

namespace poolkv::consensus {
namespace {

// Nothing is written, since the history has no notion of a loss.
class ResetTest : public NodeTest {
 protected:
  static constexpr EntryId kFresh{Term{1 << 20}, LogIndex{1 << 20}};

  void SetUp() override {
    fleet_.emplace(1, 3, 3, 3);
    ASSERT_TRUE(settles());
    fleet_->set_writing(false);
  }

  LogSummary log_of(int master) { return fleet_->replicas(master).at(raw(kShard)).log; }

  Seen look_at(int master) {
    return {machine(master).node->known_runs(), kShard, log_of(master).last};
  }

  void reset(int master, const Seen& seen, const std::vector<MasterId>& voters) {
    machine(master).node->reset(kShard, seen, {kFresh, voters});
    fleet_->run(2ms);
  }

  std::vector<MasterId> all() { return fleet_->placements()[raw(kShard)].voters; }
};

TEST_F(ResetTest, ItTakesEffectOnceEveryVoterHasObeyed) {
  for (int master = 0; master < 3; ++master) {
    reset(master, look_at(master), all());
  }
  ASSERT_TRUE(settles());
  for (int master = 0; master < 3; ++master) {
    EXPECT_GT(log_of(master).applied.index, kFresh.index);
  }
}

TEST_F(ResetTest, ItDoesNotCountWhileAVoterCouldStillComeBackWithItsOldLog) {
  machine(0).disk.set_full(true);
  for (int master = 0; master < 3; ++master) {
    reset(master, look_at(master), all());
  }
  fleet_->run(5s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
}

TEST_F(ResetTest, AMasterWhoseLogHasGrownSinceTheOperatorLookedIgnoresIt) {
  const Seen seen = look_at(0);
  fleet_->set_writing(true);
  ASSERT_TRUE(commits());
  reset(0, seen, all());
  EXPECT_LT(log_of(0).last, kFresh);
}

TEST_F(ResetTest, AMasterThatHasHeardOfAnotherDiskSinceTheOperatorLookedIgnoresIt) {
  fleet_->crash(1);
  fleet_->crash(2);
  fleet_->run(2s);
  const Seen seen = look_at(0);
  fleet_->start(1);
  fleet_->run(1s);
  ASSERT_EQ(log_of(0).last, seen.last);
  reset(0, seen, {fleet_->id_of(0)});
  EXPECT_LT(log_of(0).last, kFresh);
}

TEST_F(ResetTest, OldDisksDoNotGoOnWhileTheNewVotersMayHave) {
  fleet_->crash(1);
  fleet_->crash(2);
  reset(0, look_at(0), {fleet_->id_of(0), founder_id("far"), founder_id("away")});
  fleet_->heal();
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
}

TEST_F(ResetTest, OneThatOnlySomeHaveObeyedIsUndoneIfTheGroupGoesOn) {
  for (const bool others_restart : {false, true}) {
    reset(0, look_at(0), all());
    ASSERT_EQ(log_of(0).last, kFresh);
    if (others_restart) {
      fleet_->crash(1);
      fleet_->crash(2);
      fleet_->heal();
    }
    ASSERT_TRUE(settles());
    for (int master = 0; master < 3; ++master) {
      EXPECT_LT(log_of(master).term, kFresh.term);
    }
  }
}

// The operator has given masters 1 and 2 up, though they were only out of reach.
class ResetWithoutTest : public ResetTest {
 protected:
  void SetUp() override {
    ResetTest::SetUp();
    // Had they restarted, their floors alone would keep them from campaigning.
    machine(1).is_paused = machine(2).is_paused = true;
    fleet_->run(1s);
    reset(0, look_at(0), {fleet_->id_of(0)});
    ASSERT_TRUE(fleet_->run_until([&] { return fleet_->sure_leader(kShard) == 0; }));
    fleet_->run(1s);  // It makes them learners, and so does not dismiss them.
    fleet_->heal();
    ASSERT_TRUE(fleet_->run_until(
        [&] { return log_of(1).term >= kFresh.term && log_of(2).term >= kFresh.term; }));
    for (const int master : {1, 2}) {
      ASSERT_GT(log_of(master).last, EntryId{});
      ASSERT_LT(log_of(master).last, kFresh);
    }
  }
};

TEST_F(ResetWithoutTest, AnOldLogNeverWinsATermOfTheNewGeneration) {
  fleet_->isolate(0);
  fleet_->run(5s);
  EXPECT_EQ(fleet_->sure_leader(kShard), 0);
  fleet_->heal();
  ASSERT_TRUE(settles());
  for (int master = 0; master < 3; ++master) {
    EXPECT_GT(log_of(master).applied.index, kFresh.index);
  }
}

TEST_F(ResetWithoutTest, AnOldLogCountsAsLostOnceItHasHeardOfTheReset) {
  EXPECT_FALSE(log_of(1).is_intact);
}

}  // namespace
}  // namespace poolkv::consensus
