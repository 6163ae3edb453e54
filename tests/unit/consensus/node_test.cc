#include <gmock/gmock.h>

#include "consensus/timing.h"
#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

// Three masters unless a test says otherwise. The shard is led by master 1.
class NodeTest : public testing::Test {
 protected:
  void SetUp() override { begin(3, 3); }
  void TearDown() override { EXPECT_EQ(fleet_->history().violation, ""); }

  void begin(int masters, int voters) {
    fleet_.emplace(1, masters, 3, voters);
    ASSERT_TRUE(commits());
    ASSERT_TRUE(settles());
  }

  bool settles() {
    fleet_->set_writing(false);
    const bool settled = fleet_->run_until([&] { return fleet_->is_settled(); });
    fleet_->set_writing(true);
    return settled;
  }

  bool commits(size_t count = 20, Duration limit = 30s) {
    const size_t goal = fleet_->committed(kShard) + count;
    return fleet_->run_until([&] { return fleet_->committed(kShard) >= goal; }, limit);
  }

  Duration time_to_new_leader() {
    const Duration start = fleet_->elapsed();
    fleet_->run_until([&] { return fleet_->sure_leader(kShard).value_or(1) != 1; });
    return fleet_->elapsed() - start;
  }

  // It gets 5 ms of 100, and so do the others that are paused.
  void run_in_a_scrap(int master) {
    machine(master).is_paused = true;
    fleet_->run(95ms);
    fleet_->heal();
    fleet_->run(5ms);
  }

  void recover_without_master_2() {
    fleet_->run(1s);
    fleet_->recover_without({fleet_->id_of(2)});
  }

  Fleet::Machine& machine(int master) { return (*fleet_)[master]; }

  std::optional<Fleet> fleet_;
};

TEST_F(NodeTest, ALeaderThatIsKilledPausedOrCutOffIsReplacedInHalfASecond) {
  const std::vector<std::function<void()>> faults{
      [&] { fleet_->crash(1); }, [&] { machine(1).is_paused = true; }, [&] { fleet_->isolate(1); }};
  for (const auto& fault : faults) {
    fault();
    EXPECT_LT(time_to_new_leader(), 500ms);
    EXPECT_TRUE(machine(fleet_->sure_leader(kShard).value()).node->leads_by_failover(kShard));
    fleet_->heal();
    ASSERT_TRUE(settles());
    EXPECT_FALSE(machine(1).node->leads_by_failover(kShard));
  }
}

TEST_F(NodeTest, AStandInThatWonOutOfTurnIsNotReplacedAtOnce) {
  fleet_->crash(1);
  time_to_new_leader();
  const int winner = *fleet_->sure_leader(kShard);
  fleet_->place(kShard, {1, 2 - winner, winner});
  fleet_->run(3s);
  EXPECT_EQ(fleet_->sure_leader(kShard), winner);
  fleet_->run(3s);
  EXPECT_EQ(fleet_->sure_leader(kShard), 2 - winner);
}

TEST_F(NodeTest, ALeaderThatIsHeardButCannotHearStepsDown) {
  fleet_->cut(0, 1);
  fleet_->cut(2, 1);
  EXPECT_LT(time_to_new_leader(), 1100ms);
}

TEST_F(NodeTest, ALeaderWhoseLeaseLapsesBrieflyKeepsItsTerm) {
  fleet_->place(kRootGroup, {1, 0, 2});
  fleet_->place(GroupId{2}, {1, 0, 2});
  ASSERT_TRUE(settles());
  const uint64_t terms = fleet_->status(1).counters.terms_led;
  machine(0).is_paused = true;
  machine(2).is_paused = true;
  fleet_->run(900ms);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  fleet_->heal();
  EXPECT_TRUE(fleet_->run_until([&] { return fleet_->sure_leader(kShard) == 1; }, 200ms));
  EXPECT_EQ(fleet_->status(1).counters.terms_led, terms);
}

TEST_F(NodeTest, AfterLateBeatsALongerStallIsBorneAndAFailureIsNot) {
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  for (const Duration stall : {150ms, 530ms}) {
    machine(1).is_paused = true;
    fleet_->run(stall);
    fleet_->heal();
    fleet_->run(10s);
  }
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
  machine(1).is_paused = true;
  EXPECT_LT(time_to_new_leader(), 700ms);
  fleet_->heal();
  ASSERT_TRUE(settles());
  fleet_->crash(1);
  EXPECT_LT(time_to_new_leader(), 500ms);
}

TEST_F(NodeTest, ALeavingLeaderHandsOverAtOnce) {
  machine(1).node->leave();
  EXPECT_LT(time_to_new_leader(), 100ms);
}

TEST_F(NodeTest, AFollowersTroublesCostNoTerm) {
  fleet_->place(kRootGroup, {1, 0, 2});
  fleet_->place(GroupId{2}, {1, 0, 2});
  ASSERT_TRUE(settles());
  const uint64_t terms = fleet_->status(1).counters.terms_led;
  fleet_->isolate(0);
  fleet_->run(3s);
  fleet_->heal();
  fleet_->run(1s);
  fleet_->crash(2);
  machine(2).disk = {};
  fleet_->start(2);
  ASSERT_TRUE(settles());
  EXPECT_EQ(fleet_->status(1).counters.terms_led, terms);
}

TEST_F(NodeTest, AStallOfTheWholeMachineCausesNoElection) {
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  for (int master = 0; master < 3; ++master) {
    machine(master).is_paused = true;
  }
  fleet_->run(3s);
  fleet_->heal();
  fleet_->run(3s);
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
}

TEST_F(NodeTest, StarvedMastersKeepTheirLeaders) {
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  // Each is run for a moment about three times a second, and sometimes not for over a second.
  for (int step = 0; step < 3000; ++step) {
    for (int master = 0; master < 3; ++master) {
      machine(master).is_paused = fleet_->random().below(16) != 0;
    }
    fleet_->run(20ms);
  }
  EXPECT_LE(fleet_->total(&Counters::terms_led) - terms, 6);
  fleet_->heal();
  EXPECT_TRUE(settles());
}

// As on one crowded core: most ticks are only a little late, so a debt is often paid off.
TEST_F(NodeTest, AFewLuckyTicksDoNotMakeAStarvedMasterATransferTarget) {
  for (const uint64_t share : {40, 33, 28}) {
    begin(3, 3);
    fleet_->set_writing(false);
    const uint64_t handovers = fleet_->total(&Counters::handovers);
    for (int step = 0; step < 60'000; ++step) {
      for (int master = 0; master < 3; ++master) {
        machine(master).is_paused = fleet_->random().below(100) >= share;
      }
      fleet_->run(10ms);
    }
    EXPECT_EQ(fleet_->total(&Counters::handovers), handovers) << share;
  }
}

// The others were well when it last heard from them, but have not been run since.
TEST_F(NodeTest, TheFirstMasterToNoticeThatAllAreStarvedKeepsItsGroups) {
  fleet_->set_writing(false);
  const uint64_t handovers = fleet_->total(&Counters::handovers);
  for (int period = 0; period < 3; ++period) {
    machine(0).is_paused = machine(1).is_paused = machine(2).is_paused = true;
    fleet_->run(125ms);
    machine(1).is_paused = false;
    fleet_->run(5ms);
  }
  for (int period = 0; period < 50; ++period) {
    machine(0).is_paused = machine(2).is_paused = true;
    run_in_a_scrap(1);
  }
  EXPECT_EQ(fleet_->total(&Counters::handovers), handovers);
}

TEST_F(NodeTest, AFollowerThatHasLongBeenStarvedOutwaitsItsLeadersStall) {
  fleet_->set_writing(false);
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  for (int period = 0; period < 50; ++period) {
    machine(0).is_paused = machine(2).is_paused = true;
    run_in_a_scrap(1);
  }
  machine(1).is_paused = true;
  fleet_->run(1s);
  fleet_->heal();
  fleet_->run(1s);
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
}

TEST_F(NodeTest, AStarvedLeaderGivesWayWithinASecond) {
  machine(0).reach = machine(1).reach = machine(2).reach = 1;
  fleet_->run(1s);
  for (int period = 0; period < 8; ++period) {
    run_in_a_scrap(1);
  }
  EXPECT_NE(fleet_->sure_leader(kShard).value_or(1), 1);
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, AMasterThatIsRunInScrapsLosesItsGroupsForGood) {
  for (const Duration pause : {100ms, 200ms}) {
    begin(3, 3);
    machine(0).reach = machine(1).reach = machine(2).reach = 1;
    const auto starve = [&](int rounds) {
      for (int round = 0; round < rounds; ++round) {
        machine(1).is_paused = true;
        fleet_->run(pause);
        machine(1).is_paused = false;
        fleet_->run(pause / 20);
      }
    };
    starve(40);
    const uint64_t terms = fleet_->total(&Counters::terms_led);
    starve(400);
    EXPECT_EQ(fleet_->status(1).leads, 0);
    EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
    EXPECT_EQ(fleet_->history().violation, "");
  }
}

TEST_F(NodeTest, ALeaderThatIsLateForItsOwnWorkKeepsItsGroups) {
  machine(0).reach = machine(1).reach = machine(2).reach = 1;
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  for (int period = 0; period < 100; ++period) {
    machine(1).cpu_time += 100ms;
    run_in_a_scrap(1);
  }
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
}

// Its heartbeats leave on time, so nobody campaigns, but every lease is over before it arrives.
TEST_F(NodeTest, ALeaderThatHearsEverythingLateStepsDown) {
  for (; machine(1).lag < 700ms; machine(1).lag += 50ms) {
    fleet_->run(100ms);
  }
  EXPECT_LT(time_to_new_leader(), 2500ms);
}

// Owners' leases outlast a leader's last sure moment by a second.
TEST_F(NodeTest, SuchALeaderHandsOverInTimeForTheOwnersLeases) {
  for (const Duration lag : {400ms, 500ms, 600ms, 700ms, 1000ms}) {
    fleet_->set_writing(true);
    machine(1).lag = lag;
    ASSERT_TRUE(fleet_->run_until([&] { return fleet_->sure_leader(kShard) != 1; }));
    EXPECT_LT(time_to_new_leader() / 1ms, 900) << lag / 1ms;
    machine(1).lag = {};
    fleet_->set_writing(false);
    fleet_->run(70s);
    ASSERT_TRUE(settles());
  }
}

TEST_F(NodeTest, ALeaderGivesWayInTheEndThoughOnlyOneCallerCannotReachIt) {
  fleet_->set_writing(false);
  machine(0).reach = machine(2).reach = 600;
  machine(1).reach = 599;
  fleet_->run(30s);
  EXPECT_FALSE(fleet_->run_until([&] { return fleet_->status(1).leads > 0; }, 60s));
  machine(1).reach = 600;
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, ItDoesSoThoughAnotherCallerComesAndGoes) {
  fleet_->set_writing(false);
  machine(0).reach = machine(2).reach = 600;
  for (int restart = 0; restart < 30; ++restart) {
    machine(1).reach = 600;
    fleet_->run(100ms);
    machine(1).reach = 599;
    fleet_->run(3s);
    EXPECT_TRUE(restart < 12 || fleet_->status(1).leads == 0);
  }
}

TEST_F(NodeTest, ACallerThatReachesOnlyOneMasterDoesNotHeapTheGroupsThere) {
  fleet_->set_writing(false);
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  machine(0).reach = machine(2).reach = 599;
  machine(1).reach = 600;
  fleet_->run(60s);
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
}

// It keeps up, and its own ticks are on time, as on a machine whose network lacks a core.
TEST_F(NodeTest, NoGroupGoesBackToAMasterThatStillHearsLaterThanTheOthers) {
  fleet_->set_writing(false);
  machine(1).is_paused = true;
  time_to_new_leader();
  fleet_->heal();
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  for (int period = 0; period < 20; ++period) {
    machine(1).lag = 200ms;
    fleet_->run(500ms);
    machine(1).lag = 0ms;
    fleet_->run(2s);
  }
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, ALeaderThatWasDeposedIsHeldDownToo) {
  machine(1).is_paused = true;
  time_to_new_leader();
  fleet_->heal();
  fleet_->run(4s);
  EXPECT_EQ(fleet_->status(1).leads, 0);
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, AMasterThatStarvesOnlyWhileItLeadsIsTriedEverMoreSeldom) {
  machine(0).reach = machine(1).reach = machine(2).reach = 1;
  fleet_->set_writing(false);
  const uint64_t terms = fleet_->status(1).counters.terms_led;
  for (int period = 0; period < 3000; ++period) {
    fleet_->status(1).leads > 0 ? run_in_a_scrap(1) : fleet_->run(100ms);
  }
  EXPECT_EQ(fleet_->status(1).counters.terms_led - terms, 3);  // After 5, 20 and 80 s.
}

TEST_F(NodeTest, WhenAllWereStarvedTheFirstToRecoverIsGivenNothing) {
  machine(0).reach = machine(1).reach = machine(2).reach = 1;
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  for (int period = 0; period < 30; ++period) {
    machine(0).is_paused = period < 20;
    machine(2).is_paused = true;
    run_in_a_scrap(1);
  }
  fleet_->run(5s);
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
}

// Each in turn is less late for its callers than the others.
TEST_F(NodeTest, MastersThatStarveAlikeKeepTheirGroupsThoughCallersFindThemLate) {
  fleet_->set_writing(false);
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  for (int period = 0; period < 400; ++period) {
    for (int master = 0; master < 3; ++master) {
      machine(master).is_paused = true;
      machine(master).reach = period / 40 % 3 == master ? 300 : 100;
    }
    run_in_a_scrap(1);
  }
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
}

// Its ticks are on time, and only the threads that serve callers are behind.
TEST_F(NodeTest, AnOverworkedLeaderKeepsItsGroupsThoughNotForEver) {
  fleet_->set_writing(false);
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  const int leader = fleet_->sure_leader(kShard).value();
  for (int master = 0; master < 3; ++master) {
    machine(master).reach = master == leader ? 100 : 300;
    machine(master).keeps_callers_waiting = master == leader;
  }
  fleet_->run(25s);
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
  fleet_->run(10s);
  EXPECT_NE(fleet_->sure_leader(kShard).value_or(leader), leader);
}

TEST_F(NodeTest, StarvationDoesNotExcuseACutOffLeaderForEver) {
  for (const bool is_cut_from_root : {false, true}) {
    begin(3, 3);
    fleet_->set_writing(false);
    machine(0).reach = machine(2).reach = 100;
    machine(1).reach = is_cut_from_root ? 100 : 0;
    if (is_cut_from_root) {
      fleet_->cut(0, 1);
      fleet_->cut(1, 0);
    }
    for (int period = 0; period < 400; ++period) {
      machine(1).is_paused = machine(2).is_paused = true;
      fleet_->run(95ms);
      machine(1).is_paused = machine(2).is_paused = false;
      fleet_->run(5ms);
    }
    EXPECT_NE(fleet_->sure_leader(kShard).value_or(1), 1) << is_cut_from_root;
  }
}

// Otherwise it could stall, and wake still sure of its place after the newcomers have replaced it.
TEST_F(NodeTest, ALoneVotersEndlessLeaseEndsWhenTheGroupGrows) {
  for (Duration delay{}; delay < 2 * kTick; delay += 2ms) {
    begin(3, 1);
    fleet_->run(delay);
    fleet_->place(kShard, {1, 0, 2});
    ASSERT_TRUE(fleet_->run_until([&] { return machine(1).node->voters(kShard).size() > 1; }));
    machine(1).is_paused = true;
    fleet_->run(kPromise);
    ASSERT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  }
}

TEST_F(NodeTest, ALeaderThatCallersCannotReachGivesWayUntilTheyCan) {
  machine(0).reach = 1;
  EXPECT_LT(time_to_new_leader(), 2s);
  fleet_->set_writing(false);
  fleet_->run(1s);
  EXPECT_EQ(fleet_->sure_leader(kRootGroup), 0);
  EXPECT_EQ(fleet_->sure_leader(kShard), 0);
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  fleet_->run(30s);
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
  machine(1).reach = machine(2).reach = 1;
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, AHandoverSurvivesALostFrame) {
  fleet_->set_writing(false);
  fleet_->run(1s);
  const uint64_t campaigns = fleet_->total(&Counters::campaigns);
  machine(1).node->leave();
  fleet_->cut(1, 0);
  fleet_->cut(1, 2);
  fleet_->run(2 * kTick);
  fleet_->heal();
  time_to_new_leader();
  EXPECT_EQ(fleet_->total(&Counters::campaigns), campaigns);
}

TEST_F(NodeTest, ALeaderThatIsCutOffFromTheRootsGivesWay) {
  machine(0).reach = machine(1).reach = machine(2).reach = 1;
  fleet_->run(1s);
  fleet_->cut(0, 1);
  fleet_->cut(1, 0);
  EXPECT_LT(time_to_new_leader(), 3s);
  fleet_->run(30s);
  EXPECT_NE(fleet_->sure_leader(kShard).value_or(1), 1);
  EXPECT_TRUE(commits());
}

// The link between master 2 and the shard's leader is down in the directions that the bits say.
class LaggingReplicaTest : public NodeTest, public testing::WithParamInterface<int> {
 protected:
  void cut_the_link() {
    if ((GetParam() & 1) != 0) {
      fleet_->cut(1, 2);
    }
    if ((GetParam() & 2) != 0) {
      fleet_->cut(2, 1);
    }
  }

  bool catches_up() {
    return fleet_->run_until([&] { return machine(2).node->caught_up(); });
  }

  void expect_the_shard_to_return_and_stay() {
    fleet_->run(10s);
    const uint64_t terms = fleet_->total(&Counters::terms_led);
    fleet_->run(20s);
    EXPECT_EQ(fleet_->sure_leader(kShard), 1);
    EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
  }
};

INSTANTIATE_TEST_SUITE_P(EachWay, LaggingReplicaTest, testing::Values(1, 2, 3));

TEST_P(LaggingReplicaTest, AMasterThatRestartsCatchesUpAndCanVoteWhenTheLeaderDies) {
  cut_the_link();
  fleet_->crash(2);
  fleet_->start(2);
  ASSERT_TRUE(catches_up());
  expect_the_shard_to_return_and_stay();
  fleet_->crash(1);
  EXPECT_TRUE(commits(100));
}

TEST_P(LaggingReplicaTest, AMasterThatHasMissedAChangeOfMembersCatchesUp) {
  begin(4, 3);
  fleet_->place(kShard, {1, 2, 3});
  ASSERT_TRUE(settles());
  cut_the_link();
  fleet_->place(kShard, {1, 2, 3, 0});
  fleet_->run(2s);
  ASSERT_TRUE(contains(machine(1).node->voters(kShard), fleet_->id_of(0)));
  ASSERT_TRUE(catches_up());
  expect_the_shard_to_return_and_stay();
}

TEST_P(LaggingReplicaTest, ANewMemberGetsItsVote) {
  begin(4, 3);
  fleet_->place(kShard, {1, 0, 3});
  ASSERT_TRUE(settles());
  cut_the_link();
  fleet_->place(kShard, {1, 0, 3, 2});
  EXPECT_TRUE(fleet_->run_until(
      [&] { return contains(machine(2).node->voters(kShard), fleet_->id_of(2)); }));
  expect_the_shard_to_return_and_stay();
}

TEST_F(NodeTest, AStarvedTargetKeepsTheGroupUntilTheLaggingReplicaHasCaughtUp) {
  for (const Duration pause : {150ms, 200ms}) {
    begin(5, 5);
    fleet_->set_writing(false);
    const auto starve_master_0 = [&](int periods) {
      for (; periods > 0; --periods) {
        machine(0).is_paused = true;
        fleet_->run(pause);
        machine(0).is_paused = false;
        fleet_->run(pause / 2);
      }
    };
    fleet_->crash(4);
    starve_master_0(15);
    const Term term = fleet_->replicas(1)[raw(kShard)].log.term;
    for (const int other : {1, 2, 3}) {
      fleet_->cut(other, 4);
      fleet_->cut(4, other);
    }
    machine(4).lag = 50ms;
    fleet_->start(4);
    starve_master_0(200);

    EXPECT_TRUE(machine(4).node->caught_up());
    EXPECT_EQ(fleet_->sure_leader(kShard), 1);
    EXPECT_EQ(raw(fleet_->replicas(1)[raw(kShard)].log.term), raw(term) + 2);
  }
}

TEST_F(NodeTest, NoGroupMovesForARestartedMasterWhoseLinksComeUpOneByOne) {
  fleet_->crash(2);
  fleet_->run(10s);
  const Term term = fleet_->replicas(1)[raw(kShard)].log.term;
  fleet_->cut(1, 2);
  fleet_->start(2);
  fleet_->run(2s);
  fleet_->heal();
  ASSERT_TRUE(settles());
  fleet_->run(10s);
  EXPECT_EQ(fleet_->replicas(1)[raw(kShard)].log.term, term);
}

TEST_F(NodeTest, NoGroupMovesForAnEvenSplitOrForCallersThatComeAndGo) {
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  fleet_->set_writing(false);
  const auto reach_for = [&](Duration span, std::array<uint32_t, 3> reach) {
    for (int master = 0; master < 3; ++master) {
      machine(master).reach = reach[master];
    }
    fleet_->run(span);
  };
  reach_for(10s, {300, 299, 301});
  reach_for(10s, {600, 480, 540});
  for (int round = 0; round < 5; ++round) {
    reach_for(1s, {1, 0, 0});
    reach_for(1s, {1, 1, 1});
    reach_for(1s, {0, 0, 1});
    reach_for(1s, {0, 0, 0});
  }
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
}

TEST_F(NodeTest, ALeaderDoesNotCountOnAVoterThatIsCutOffOrHasAFullDisk) {
  fleet_->run(100ms);
  EXPECT_EQ(fleet_->sound_voters(1, kShard).size(), 3);
  fleet_->isolate(0);
  fleet_->run(1500ms);
  EXPECT_EQ(fleet_->sound_voters(1, kShard).size(), 2);
  fleet_->heal();
  machine(2).disk.set_full(true);
  fleet_->run(3s);
  EXPECT_THAT(fleet_->sound_voters(1, kShard),
              testing::UnorderedElementsAre(fleet_->id_of(0), fleet_->id_of(1)));
}

TEST_F(NodeTest, ALeaderDoesNotCountOnAVoterWhosePromisesComeTooLateForALease) {
  fleet_->set_writing(false);
  machine(2).lag = 250ms;
  fleet_->run(3s);
  EXPECT_EQ(fleet_->sound_voters(1, kShard).size(), 3);
  machine(2).lag = 400ms;
  fleet_->run(3s);
  EXPECT_THAT(fleet_->sound_voters(1, kShard),
              testing::UnorderedElementsAre(fleet_->id_of(0), fleet_->id_of(1)));
}

TEST_F(NodeTest, ALeaderWhoseDiskIsFullGoesOnCommittingAndThenGivesUpLeading) {
  machine(1).disk.set_full(true);
  EXPECT_TRUE(commits(10, 900ms));
  EXPECT_LT(time_to_new_leader(), 2s);
  EXPECT_TRUE(commits(200));
  EXPECT_NE(fleet_->sure_leader(kShard), 1);
  fleet_->heal();
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, AMasterIsGivenNoGroupWhileItMayStillBeTakingInSnapshots) {
  fleet_->crash(1);
  ASSERT_TRUE(commits(2000, 120s));
  fleet_->start(1);
  ASSERT_TRUE(fleet_->run_until([&] { return fleet_->status(1).counters.snapshots_received > 0; }));
  EXPECT_FALSE(fleet_->run_until([&] { return fleet_->status(1).leads > 0; }, 1800ms));
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, TheLogOnDiskStaysBounded) {
  ASSERT_TRUE(commits(300));
  for (int master = 0; master < 3; ++master) {
    EXPECT_LT(machine(master).disk.log_bytes(), 32 * kKiB);
  }
}

// Masters 1 and 2 commit while 0 is cut off. Then 2 forgets it all, and only 0 and 2 can talk.
TEST_F(NodeTest, AnOldDiskDoesNotHelpElectAStaleLog) {
  const MemoryDisk old_disk = machine(2).disk;
  fleet_->isolate(0);
  ASSERT_TRUE(commits());
  fleet_->crash(2);
  machine(2).disk = old_disk;
  fleet_->heal();
  fleet_->isolate(1);
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  EXPECT_FALSE(machine(2).node->caught_up());
  fleet_->heal();
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, AnOldDiskVotesInNoQuorumReadUntilItHasCaughtUp) {
  const auto has_a_vote = [&] {
    return !machine(2).lists->find(kShard)->voter_view().voters.empty();
  };
  const MemoryDisk old_disk = machine(2).disk;
  ASSERT_TRUE(commits());
  fleet_->crash(2);
  machine(2).disk = old_disk;
  fleet_->isolate(2);
  fleet_->start(2);

  fleet_->run(1s);
  EXPECT_FALSE(has_a_vote());

  fleet_->heal();
  ASSERT_TRUE(settles());
  EXPECT_TRUE(has_a_vote());
}

// On such a network it is often told its floor before it has the entries.
TEST_F(NodeTest, AnOldDiskVotesInNoQuorumReadThoughItKnowsItsFloor) {
  for (int round = 0; round < 30; ++round) {
    const MemoryDisk old_disk = machine(2).disk;
    fleet_->run(1s);
    fleet_->crash(2);
    const size_t committed = fleet_->committed(kShard);
    machine(2).disk = old_disk;
    fleet_->set_weather(0.2, 20ms);
    fleet_->start(2);

    const auto list = [&] { return machine(2).lists->find(kShard); };
    const auto has_a_vote = [&] { return !list()->voter_view().voters.empty(); };
    fleet_->run_until(has_a_vote, 3s);
    fleet_->heal();
    ASSERT_TRUE(fleet_->run_until(has_a_vote));
    ASSERT_GE(list()->size(), committed);
    ASSERT_TRUE(settles());
  }
}

TEST_F(NodeTest, AfterAPowerLossRecoveryWaitsForEveryVoter) {
  for (int master = 0; master < 3; ++master) {
    fleet_->crash(master);
  }
  machine(0).disk = {};
  fleet_->start(0);
  fleet_->start(1);
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  EXPECT_THAT(fleet_->status(1).awaited, testing::ElementsAre(fleet_->id_of(2)));
  fleet_->recover_without({fleet_->id_of(0)});
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  fleet_->start(2);
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, AnOperatorCanRecoverWithoutAVoter) {
  for (int master = 0; master < 3; ++master) {
    fleet_->crash(master);
  }
  for (const int master : {0, 1}) {
    fleet_->start(master);
  }
  recover_without_master_2();
  EXPECT_TRUE(commits());
}

TEST_F(NodeTest, NoOrderGivesUpAVoterThatIsLinkedButSlowToAnswer) {
  for (int master = 0; master < 3; ++master) {
    fleet_->crash(master);
  }
  fleet_->heal();
  machine(2).is_paused = true;
  fleet_->run(1s);

  for (const int master : {0, 1}) {
    machine(master).node->recovery().excuse({.gone = {fleet_->id_of(2)}});
  }

  EXPECT_FALSE(commits(1, 3s));
}

TEST_F(NodeTest, AVoterThatIsGivenUpCountsAsOneThatHasForgotten) {
  for (int master = 0; master < 3; ++master) {
    fleet_->crash(master);
  }
  machine(1).disk.lose_snapshot(kShard);
  for (const int master : {0, 1}) {
    fleet_->start(master);
  }
  recover_without_master_2();
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  EXPECT_EQ(fleet_->status(0).lost, 1);

  fleet_->start(2);
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, AnOrderToRecoverEndsWithTheRunThatTookIt) {
  recover_without_master_2();
  for (int master = 0; master < 3; ++master) {
    fleet_->crash(master);
  }
  for (const int master : {0, 1}) {
    fleet_->start(master);
  }
  EXPECT_FALSE(commits(1, 10s));

  recover_without_master_2();
  EXPECT_TRUE(commits());
}

TEST_F(NodeTest, DisksThatWereReplacedDoNotOutvoteTheirSuccessors) {
  std::map<int, MemoryDisk> replaced;
  for (const int master : {1, 2}) {
    fleet_->crash(master);
    replaced[master] = std::exchange(machine(master).disk, {});
    fleet_->start(master);
    ASSERT_TRUE(settles());
    fleet_->run(1s);
  }
  fleet_->crash(0);
  ASSERT_TRUE(commits());
  const auto swap_disks = [&] {
    for (auto& [master, disk] : replaced) {
      fleet_->crash(master);
      std::swap(machine(master).disk, disk);
    }
    fleet_->heal();
  };

  swap_disks();
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  EXPECT_THAT(fleet_->status(0).awaited,
              testing::UnorderedElementsAre(fleet_->id_of(1), fleet_->id_of(2)));

  swap_disks();
  EXPECT_TRUE(settles());
}

// The old disks are a majority of the voters that they know, and the third of those is gone.
TEST_F(NodeTest, ABackupAndARetiredDiskWaitForASuccessorThatIsSlowToAnswer) {
  fleet_->crash(0);
  const MemoryDisk backup = machine(0).disk;
  fleet_->crash(1);
  MemoryDisk other = machine(1).disk;
  fleet_->heal();
  ASSERT_TRUE(settles());
  for (const int master : {1, 2}) {
    fleet_->crash(master);
    machine(master).disk = {};
    fleet_->start(master);
    ASSERT_TRUE(settles());
  }
  ASSERT_TRUE(commits());
  fleet_->crash(0);
  fleet_->crash(1);
  fleet_->run(3s);
  machine(0).disk = backup;
  std::swap(machine(1).disk, other);
  machine(2).is_disk_stalled = true;
  fleet_->start(0);
  fleet_->start(1);
  fleet_->run(10s);
  EXPECT_EQ(fleet_->history().violation, "");
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);

  fleet_->crash(1);
  std::swap(machine(1).disk, other);
  fleet_->heal();
  EXPECT_TRUE(settles());
}

// As when master 1 has moved and is down, and its former host runs at the address in the backup.
TEST_F(NodeTest, ABackupBesideAnEmptyDiskElectsNobodyWhileAnOwnerKnowsBetter) {
  fleet_->crash(0);
  const MemoryDisk backup = machine(0).disk;
  fleet_->heal();
  ASSERT_TRUE(settles());
  fleet_->isolate(2);
  ASSERT_TRUE(commits());
  fleet_->run(2s);
  const std::vector<ObservedCommit> seen = fleet_->observed_commits();
  fleet_->crash(0);
  fleet_->crash(1);
  machine(0).disk = backup;
  const MemoryDisk good = std::exchange(machine(1).disk, {});
  fleet_->heal();
  fleet_->cut(1, 2);
  fleet_->check_in(seen);
  fleet_->run(10s);
  EXPECT_EQ(fleet_->history().violation, "");
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);

  fleet_->crash(1);
  machine(1).disk = good;
  fleet_->heal();
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, ARetiredDiskEndsAndLeavesItsSuccessorInPlaceEvenIfThatIsDown) {
  fleet_->crash(2);
  MemoryDisk other = std::exchange(machine(2).disk, {});
  fleet_->start(2);
  ASSERT_TRUE(settles());
  const MasterId successor = machine(2).id;
  fleet_->crash(2);
  std::swap(machine(2).disk, other);
  fleet_->start(2);

  EXPECT_TRUE(fleet_->run_until([&] { return machine(2).node->exit() == Exit::kRetired; }));
  EXPECT_EQ(fleet_->id_of(2), successor);
}

TEST_F(NodeTest, ARetiredDiskStaysForARollCallButNotForEver) {
  fleet_->crash(2);
  MemoryDisk old = std::exchange(machine(2).disk, {});
  fleet_->start(2);
  ASSERT_TRUE(settles());
  for (const int master : {0, 1, 2}) {
    fleet_->crash(master);
  }
  machine(2).disk = old;
  fleet_->start(0);
  fleet_->start(2);
  const auto has_ended = [&] { return machine(2).node->exit() == Exit::kRetired; };

  EXPECT_FALSE(fleet_->run_until(has_ended, 5s));
  EXPECT_TRUE(fleet_->run_until(has_ended));
}

TEST_F(NodeTest, AMasterCanLoseItsDiskAgainAtAnyMomentOfItsReplacement) {
  for (Duration delay{}; delay < 1s; delay += 20ms) {
    for (const Duration span : {delay, Duration{}}) {
      fleet_->crash(2);
      machine(2).disk = {};
      fleet_->start(2);
      fleet_->run(span);
    }
    ASSERT_TRUE(settles());
  }
}

TEST_F(NodeTest, OnceASuccessorHasCaughtUpAnotherDiskMayGoWithThePower) {
  for (int round = 0; round < 30; ++round) {
    const int replaced = round % 3;
    fleet_->crash(replaced);
    machine(replaced).disk = {};
    fleet_->set_writing(false);
    fleet_->heal();
    ASSERT_TRUE(fleet_->run_until([&] { return machine(replaced).node->caught_up(); }));
    for (int master = 0; master < 3; ++master) {
      fleet_->crash(master);
    }
  }
}

TEST_F(NodeTest, AReplacedDiskCountsForNothingHoweverManyEntriesItHadAlone) {
  fleet_->isolate(1);
  fleet_->run(300ms);  // It appends what nobody else gets.
  fleet_->crash(1);
  MemoryDisk replaced = std::exchange(machine(1).disk, {});
  fleet_->heal();
  ASSERT_TRUE(settles());
  fleet_->run(1s);
  fleet_->crash(0);
  ASSERT_TRUE(commits());

  fleet_->crash(1);
  fleet_->crash(2);
  machine(1).disk = std::move(replaced);
  machine(2).disk = {};
  fleet_->heal();
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  EXPECT_THAT(fleet_->status(0).awaited, testing::ElementsAre(fleet_->id_of(1)));
}

TEST_F(NodeTest, AGroupStopsWhenMostOfItsDisksAreEmptyAndGoesOnWhenOneIsPutBack) {
  fleet_->crash(0);
  ASSERT_TRUE(commits());
  fleet_->crash(1);
  fleet_->crash(2);
  const MemoryDisk good_disk = std::exchange(machine(1).disk, {});
  machine(2).disk = {};
  fleet_->heal();
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  EXPECT_EQ(fleet_->status(0).lost, 3);

  fleet_->crash(1);
  machine(1).disk = good_disk;
  fleet_->start(1);
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, EmptyDisksFoundNothing) {
  for (int master = 0; master < 3; ++master) {
    fleet_->crash(master);
    machine(master).disk = {};
  }
  fleet_->heal();
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kRootGroup), std::nullopt);
  EXPECT_EQ(fleet_->status(0).replicas, 0);
}

TEST_F(NodeTest, AnOldDiskDoesNotReviveAGroupWhereItUsedToBe) {
  begin(6, 3);
  const MemoryDisk old_disk = machine(1).disk;
  fleet_->place(kShard, {4, 5, 0});
  ASSERT_TRUE(settles());
  ASSERT_TRUE(commits());
  for (int master = 0; master < 6; ++master) {
    fleet_->crash(master);
  }
  machine(1).disk = old_disk;
  for (const int former_voter : {1, 2, 3}) {
    fleet_->start(former_voter);
  }
  fleet_->run(10s);
  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  fleet_->heal();
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, ARemovedMasterThatHasLostTheRootDoesNotLead) {
  for (int master = 0; master < 3; ++master) {
    machine(master).node->place(kRootGroup, {.voters = {fleet_->id_of(0), fleet_->id_of(2)}});
  }
  const auto lacks_root = [&] { return fleet_->replicas(1).front().group != kRootGroup; };
  const auto another_leads = [&] { return fleet_->sure_leader(kShard).value_or(1) != 1; };
  ASSERT_TRUE(fleet_->run_until(lacks_root, 5s));
  ASSERT_TRUE(fleet_->run_until(another_leads, 5s));
  EXPECT_TRUE(lacks_root());  // It is taken in again only later, since it still has a vote.

  fleet_->crash(1);
  machine(1).disk.lose_snapshot(kRootGroup);
  fleet_->start(1);
  fleet_->run(700ms);
  // The root now has no quorum, and cannot take it in again.
  fleet_->crash(fleet_->sure_leader(kShard) == 0 ? 2 : 0);
  fleet_->run(10s);
  EXPECT_TRUE(lacks_root());
  EXPECT_THAT(fleet_->sure_leader(kShard), testing::Optional(testing::Ne(1)));
}

// What a reset by release 0.1 has left. Nothing is written, since the history has no notion of a
// loss.
class PastResetTest : public NodeTest {
 protected:
  static constexpr EntryId kFresh{Term{1 << 20}, LogIndex{1 << 20}};
  static constexpr EntryId kFirstAfter{successor(kFresh.term), successor(kFresh.index)};

  void SetUp() override {
    fleet_.emplace(1, 3, 3, 3);
    ASSERT_TRUE(settles());
    fleet_->set_writing(false);
  }

  LogSummary log_of(int master) { return fleet_->replicas(master).at(raw(kShard)).log; }

  void restart_after_a_reset(int master, EntryId last, const Membership& members) {
    fleet_->crash(master);
    const MembershipHistory membership_history = MembershipHistory::after_reset(kFresh.index);
    machine(master).disk.save(kShard, with_header({.term = last.term,
                                                   .last = last,
                                                   .membership = members,
                                                   .membership_history = membership_history},
                                                  Format::k10, {}));
    machine(master).disk.sync();
    machine(master).disk.crash(fleet_->random());
    fleet_->start(master);
  }

  std::vector<MasterId> all() { return fleet_->placements()[raw(kShard)].voters; }
};

TEST_F(PastResetTest, OneThatOnlySomeHaveObeyedIsUndoneIfTheGroupGoesOn) {
  for (const bool others_restart : {false, true}) {
    restart_after_a_reset(0, kFresh, {all()});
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

TEST_F(PastResetTest, AReplicaThatHasMissedOneGivesUpWhatItAppliedBefore) {
  fleet_->set_writing(true);
  ASSERT_TRUE(commits());
  fleet_->set_writing(false);
  fleet_->run(1s);
  fleet_->crash(2);
  for (const int master : {0, 1}) {
    restart_after_a_reset(master, kFirstAfter, {all()});
  }
  fleet_->start(2);
  fleet_->entries(kShard).clear();
  ASSERT_TRUE(settles());
  EXPECT_GT(log_of(2).applied.index, kFresh.index);
}

// The operator had given masters 1 and 2 up, though they were only out of reach.
class ResetWithoutTest : public PastResetTest {
 protected:
  void SetUp() override {
    PastResetTest::SetUp();
    // Had they restarted, their floors alone would keep them from campaigning.
    machine(1).is_paused = machine(2).is_paused = true;
    fleet_->run(1s);
    restart_after_a_reset(0, kFirstAfter,
                          {{fleet_->id_of(0)}, {fleet_->id_of(1), fleet_->id_of(2)}});
    ASSERT_TRUE(fleet_->run_until([&] { return fleet_->sure_leader(kShard) == 0; }));
    fleet_->run(1s);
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

TEST_F(NodeTest, ADeadVoterIsReplaced) {
  begin(4, 3);
  fleet_->crash(3);
  fleet_->place(kShard, {1, 2, 0});
  fleet_->run(3s);
  fleet_->crash(2);
  EXPECT_TRUE(commits());
}

TEST_F(NodeTest, ALeaderThatBeganAloneStepsDownWhenItLosesTheVotersThatItGained) {
  begin(3, 1);
  fleet_->place(kShard, {1, 0, 2});
  ASSERT_TRUE(fleet_->run_until([&] { return machine(1).node->voters(kShard).size() == 3; }));
  fleet_->isolate(1);
  fleet_->run(3s);
  EXPECT_FALSE(machine(1).lists->find(kShard)->leads());
}

TEST_F(NodeTest, ASingleMasterGrowsIntoThree) {
  begin(3, 1);
  fleet_->crash(1);
  fleet_->start(1);
  ASSERT_TRUE(commits());
  fleet_->place(kShard, {2, 0, 1});
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace poolkv::consensus
