#include "unit/consensus/node_fixture.h"

namespace poolkv::consensus {
namespace {

TEST_F(NodeTest, ALeaderThatIsKilledPausedOrCutOffIsReplacedInHalfASecond) {
  const std::vector<std::function<void()>> faults{
      [&] { fleet_->crash(1); }, [&] { machine(1).is_paused = true; }, [&] { fleet_->isolate(1); }};
  for (const auto& fault : faults) {
    fault();
    EXPECT_LT(time_to_new_leader(), 500ms);
    fleet_->heal();
    ASSERT_TRUE(settles());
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
  fleet_->crash(1);
  EXPECT_LT(time_to_new_leader(), 700ms);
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

TEST_F(NodeTest, ABacklogOfEntriesCostsNoLeaderItsLease) {
  const uint64_t terms = fleet_->total(&Counters::terms_led);
  const auto has_lost_lease = [&] { return fleet_->sure_leader(kShard) != 1; };
  // A backlog keeps moving as it grows. Each of these steps alone outlasts a lease.
  for (Duration backlog = 400ms; backlog <= 2s; backlog += 400ms) {
    fleet_->set_backlog(backlog);
    EXPECT_FALSE(fleet_->run_until(has_lost_lease, 1s));
  }
  EXPECT_FALSE(fleet_->run_until(has_lost_lease, 10s));
  EXPECT_TRUE(commits());
  EXPECT_EQ(fleet_->total(&Counters::terms_led), terms);
}

TEST_F(NodeTest, TheExpressLaneKeepsNoLeaderWhoseEntriesCannotGetThrough) {
  fleet_->cut_ordinary_lanes(1);
  EXPECT_LT(time_to_new_leader(), 2s);
  EXPECT_TRUE(commits());
}

TEST_F(NodeTest, FollowersHearOfNoCommitThatTheLeaderHasNotFinishedApplying) {
  ListMachine& leaders = *machine(1).lists->find(kShard);
  leaders.fall_behind();
  const LogIndex unfinished = leaders.first_unfinished().value();
  ASSERT_TRUE(commits(5));
  fleet_->run(200ms);
  EXPECT_LT(fleet_->replicas(0).at(raw(kShard)).log.applied.index, unfinished);
  leaders.finish_applying();
  EXPECT_TRUE(settles());
}

TEST_F(NodeTest, ALeaderFinishesApplyingBeforeItSendsAChangeOfMembers) {
  ListMachine& leaders = *machine(1).lists->find(kShard);
  leaders.fall_behind();
  fleet_->place(kShard, {1, 2});
  EXPECT_TRUE(fleet_->run_until([&] { return !leaders.first_unfinished(); }, 1s));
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

TEST_F(NodeTest, AnOrderToRecoverThatIsFromAnEarlierIncidentIsIgnored) {
  const std::array seen{machine(0).node->known_runs(), machine(1).node->known_runs()};
  for (int master = 0; master < 3; ++master) {
    fleet_->crash(master);
  }
  for (const int master : {0, 1}) {
    fleet_->start(master);
    machine(master).node->recover_without(seen[master], {fleet_->id_of(2)});
  }
  EXPECT_FALSE(commits(1, 10s));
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
  fleet_->run(5s);
  fleet_->crash(1);
  machine(1).disk.lose_snapshot(kRootGroup);
  fleet_->start(1);
  fleet_->run(10s);
  EXPECT_THAT(fleet_->sure_leader(kShard), testing::Optional(testing::Ne(1)));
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
