// Backups that could elect each other. The roll call keeps them waiting, unless their root lists no
// owner that remembers. Then they fork, and the two histories never merge.
#include <gtest/gtest.h>

#include "consensus/recovery/rejoin.h"
#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

// The root is on masters 0, 4 and 5, and the backups are always of 1, 2 or 3.
class BackupsTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(fleet_->history().violation, ""); }

  void back_up(const std::vector<int>& voters, uint64_t seed = 1) {
    fleet_.emplace(seed, 6, 2, 3);
    fleet_->set_writing(false);
    fleet_->place(kRootGroup, {0, 4, 5});
    move_to(voters);
    backups_.clear();
    for (const int master : voters) {
      fleet_->crash(master);
      backups_.emplace(master, machine(master).disk);
    }
    ASSERT_TRUE(settles());
  }

  void move_to(const std::vector<int>& voters) {
    fleet_->place(kShard, voters);
    ASSERT_TRUE(settles()) << fleet_->describe();
  }

  bool commits(size_t entries = 3) {
    const size_t goal = fleet_->committed(kShard) + entries;
    fleet_->set_writing(true);
    const bool has_committed = fleet_->run_until([&] { return fleet_->committed(kShard) >= goal; });
    fleet_->set_writing(false);
    return has_committed;
  }

  // The group then falls idle. Returns what an owner has seen.
  ObservedCommit commit_one_entry(GroupId group = kShard) {
    const size_t before = fleet_->committed(group);
    Node& leader = *machine(fleet_->sure_leader(group).value()).node;
    EXPECT_TRUE(leader.propose(group, encode(uint64_t{1} << 60)));
    fleet_->run(500ms);
    EXPECT_EQ(fleet_->committed(group), before + 1);
    const ChangeId change_id = leader.recovery().membership_history(group).newest();
    return {change_id, leader.recovery().commit_history(group).newest(), change_id};
  }

  // They hear only each other.
  void restore() {
    for (const auto& [master, backup] : backups_) {
      fleet_->crash(master);
      machine(master).disk = backup;
      machine(master).is_astray = true;
      for (int other = 0; other < fleet_->size(); ++other) {
        if (!backups_.contains(other)) {
          fleet_->cut(master, other);
          fleet_->cut(other, master);
        }
      }
      fleet_->start(master);
    }
  }

  bool a_backup_leads() {
    return std::ranges::any_of(
        backups_, [&](const auto& backup) { return fleet_->status(backup.first).leads > 0; });
  }

  // Each election commits an entry of the false history, in a higher term.
  void let_the_backups_elect(uint64_t times) {
    for (; times > 0; --times) {
      for (const auto& [master, backup] : backups_) {
        fleet_->crash(master);
        fleet_->start(master);
      }
      ASSERT_TRUE(fleet_->run_until([&] { return a_backup_leads(); }));
      fleet_->run(100ms);
    }
  }

  // Just after they have started. Half of their owners have restarted, and the rest are unheard.
  void expect_the_backups_to_wait() {
    for (const auto& [master, backup] : backups_) {
      machine(master).is_astray = false;
      machine(master).node->recovery().take_attendance({.present = 1, .missing = {"o1"}});
    }
    EXPECT_FALSE(fleet_->run_until([&] { return a_backup_leads(); }, 3s));
  }

  void let_the_owners_return(const std::vector<ObservedCommit>& seen = {}) {
    for (const auto& [master, backup] : backups_) {
      machine(master).node->recovery().witness(kShard, seen);
      machine(master).node->recovery().take_attendance({.present = 2});
    }
  }

  void put_in(const std::map<int, MemoryDisk>& disks) {
    for (const auto& [master, disk] : disks) {
      fleet_->crash(master);
      machine(master).disk = disk;
      fleet_->start(master);
    }
  }

  void cut_power() {
    for (int master = 0; master < fleet_->size(); ++master) {
      fleet_->crash(master);
    }
  }

  bool settles() {
    fleet_->heal();
    return fleet_->run_until([&] { return fleet_->is_settled(); }, Fitness::kLongestHoldDown);
  }

  // And the former backups are sound voters again, also after another restart.
  void expect_the_good_disks_to_win() {
    ASSERT_TRUE(settles()) << fleet_->describe();
    for (const auto& [master, backup] : backups_) {
      machine(master).is_astray = false;
    }
    cut_power();
    ASSERT_TRUE(settles()) << fleet_->describe();
    EXPECT_TRUE(commits());
  }

  Term term_of(int master) {
    const std::vector<ReplicaReport> replicas = fleet_->replicas(master);
    return std::ranges::find(replicas, kShard, &ReplicaReport::group)->log.term;
  }

  ChangeId newest_change_id() {
    return machine(fleet_->sure_leader(kShard).value())
        .node->recovery()
        .membership_history(kShard)
        .newest();
  }

  Fleet::Machine& machine(int master) { return (*fleet_)[master]; }

  std::optional<Fleet> fleet_;
  std::map<int, MemoryDisk> backups_;
};

TEST_F(BackupsTest, ALoneVoterThatHasElectedItselfCostsNoGoodDiskItsReplica) {
  back_up({1});
  move_to({1, 2, 3});
  ASSERT_TRUE(commits());
  cut_power();
  restore();
  let_the_backups_elect(3);
  expect_the_good_disks_to_win();
}

TEST_F(BackupsTest, NoHistoryIsBelievedThatLacksAnEntryThoughItHasEveryChangeId) {
  back_up({1});
  const CommitHistory backups = machine(1).node->recovery().commit_history(kShard);
  ASSERT_TRUE(commits());
  const MembershipHistory membership_history =
      machine(1).node->recovery().membership_history(kShard);
  const CommitHistory rightful = machine(1).node->recovery().commit_history(kShard);

  // The first has applied that entry. The second has no replica, and an owner tells it.
  machine(2).node->recovery().witness(
      kShard, {{membership_history.newest(), rightful.newest(), membership_history.newest()}});
  for (const int master : {1, 2}) {
    EXPECT_TRUE(machine(master).node->recovery().believes(kShard, membership_history, rightful));
    EXPECT_FALSE(machine(master).node->recovery().believes(kShard, membership_history, backups));
  }
}

TEST_F(BackupsTest, AnOwnersWordStopsItAndItSaysSo) {
  back_up({1});
  move_to({1, 2, 3});
  const ChangeId change_id = newest_change_id();
  cut_power();
  restore();
  ASSERT_TRUE(fleet_->run_until([&] { return a_backup_leads(); }));

  machine(1).node->recovery().witness(kShard, {{change_id}});
  fleet_->run(2s);

  EXPECT_FALSE(a_backup_leads());
  EXPECT_EQ(fleet_->status(1).outdated, 1U);
  expect_the_good_disks_to_win();
}

TEST_F(BackupsTest, ALeaderGoesBeyondATermThatAnOwnerHasHeard) {
  back_up({1, 2, 3});
  const Term heard{raw(term_of(1)) + 50};

  machine(1).node->recovery().witness(kShard,
                                      {{.term = heard}, {.term = Term{kLeastResetLeap - 1}}});

  ASSERT_TRUE(fleet_->run_until([&] { return term_of(2) > heard; }));
  ASSERT_TRUE(settles());
  EXPECT_TRUE(commits());
  EXPECT_LT(raw(term_of(2)), raw(heard) + 10);
}

TEST_F(BackupsTest, AFollowerDisturbsNobodyForATermThatAnOwnerHasHeard) {
  back_up({1, 2, 3});
  const Term term = term_of(1);

  machine(2).node->recovery().witness(kShard, {{.term = successor(term)}});
  fleet_->run(2s);

  EXPECT_EQ(term_of(1), term);
}

TEST_F(BackupsTest, WhatItHasCommittedByItselfNeverPassesForTheLeadersEntries) {
  back_up({1});
  ASSERT_TRUE(commits());
  move_to({2, 1, 3});
  const ChangeId change_id = newest_change_id();
  restore();
  let_the_backups_elect(40);  // So its log is the longer.
  fleet_->heal();
  ASSERT_FALSE(fleet_->run_until(
      [&] { return machine(1).node->recovery().membership_history(kShard).has(change_id); }, 5s));

  const size_t committed = fleet_->committed(kShard);
  fleet_->isolate(fleet_->sure_leader(kShard).value());
  fleet_->set_writing(true);
  fleet_->run(3s);
  fleet_->set_writing(false);

  ASSERT_EQ(fleet_->committed(kShard), committed);
  put_in({{1, {}}});
  expect_the_good_disks_to_win();
}

TEST_F(BackupsTest, ABackupTakesNoFloorFromTheFormerMembersAndSoHelpsElectNobody) {
  back_up({1, 2, 3});
  for (const std::vector<int>& voters : {std::vector{4, 5, 3}, {5, 4, 3}, {4, 5, 3}}) {
    move_to(voters);
  }
  fleet_->cut(4, 5);
  ASSERT_TRUE(commits());
  fleet_->crash(4);
  restore();
  expect_the_backups_to_wait();

  fleet_->heal();
  for (const int master : {1, 2, 4}) {
    fleet_->crash(master);
  }
  fleet_->run(5s);

  ASSERT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  expect_the_good_disks_to_win();
}

// Its floor says nothing of what it has forgotten, and only 1 and 2 had the last entry.
TEST_F(BackupsTest, ABackupThatHasElectedItselfHelpsElectNoOtherHistory) {
  back_up({1});
  for (const std::vector<int>& voters : {std::vector{3, 2, 1}, {1, 2, 3}, {2, 1, 3}}) {
    move_to(voters);
    ASSERT_TRUE(commits());
  }
  ASSERT_TRUE(settles());
  fleet_->isolate(3);
  commit_one_entry();
  restore();
  let_the_backups_elect(1);
  const std::vector<Applied> rightful = std::exchange(fleet_->entries(kShard), {});
  machine(2).is_astray = true;  // Its lease may not have run out yet.
  commit_one_entry();
  fleet_->entries(kShard) = rightful;
  machine(2).is_astray = false;

  fleet_->heal();
  fleet_->isolate(2);
  EXPECT_FALSE(fleet_->run_until([&] { return fleet_->status(3).leads > 0; }, 5s));

  put_in({{1, {}}});
  expect_the_good_disks_to_win();
}

TEST_F(BackupsTest, AVoterThatHasOnlyMissedAChangeStillHelpsElectALeader) {
  back_up({1, 2, 3});
  fleet_->isolate(3);
  const ChangeId before = newest_change_id();
  fleet_->crash(0);
  fleet_->place(kShard, {1, 2, 3, 0});
  ASSERT_TRUE(fleet_->run_until(
      [&] { return machine(2).node->recovery().membership_history(kShard).newest() != before; }));
  machine(3).node->recovery().witness(kShard, {{newest_change_id()}});

  fleet_->heal();
  fleet_->crash(1);

  EXPECT_TRUE(commits());
}

TEST_F(BackupsTest, AGroupIsLostIfOnlyAFormerMemberKnowsOfTheChange) {
  back_up({1});
  move_to({2});
  move_to({1});
  restore();
  fleet_->heal();

  EXPECT_TRUE(fleet_->run_until([&] { return fleet_->status(1).lost == 1; })) << fleet_->describe();
  EXPECT_EQ(fleet_->status(1).outdated, 1U);
  EXPECT_FALSE(a_backup_leads());
}

TEST_F(BackupsTest, AFalseRootRetiresNoGoodDisk) {
  fleet_.emplace(1, 3, 1, 1);
  fleet_->set_writing(false);
  ASSERT_TRUE(settles());
  fleet_->crash(0);
  backups_.emplace(0, machine(0).disk);
  fleet_->place(kRootGroup, {1, 2, 0});
  ASSERT_TRUE(settles());
  cut_power();
  restore();
  ASSERT_TRUE(fleet_->run_until([&] { return a_backup_leads(); }));

  ASSERT_TRUE(
      fleet_->run_until([&] { return machine(0).node->propose(kRootGroup, encode(uint64_t{1})); }));
  ASSERT_TRUE(fleet_->run_until([&] { return fleet_->committed(kRootGroup) > 0; }));
  fleet_->entries(kRootGroup).clear();
  machine(0).node->recovery().retire({machine(1).id});  // As that entry says.
  fleet_->heal();
  fleet_->run(5s);
  put_in({{0, {}}});
  ASSERT_TRUE(settles()) << fleet_->describe();

  EXPECT_FALSE(contains(machine(0).node->recovery().retired(), machine(1).id));
  EXPECT_FALSE(fleet_->status(1).is_retired);
}

// POOLKV_SEEDS=FIRST:COUNT runs other seeds than the usual ones.
TEST_F(BackupsTest, TheGoodDisksWinWheneverTheyReturn) {
  unsigned long first = 1;
  unsigned long count = 20;
  if (const char* seeds = std::getenv("POOLKV_SEEDS")) {
    ASSERT_EQ(std::sscanf(seeds, "%lu:%lu", &first, &count), 2);
  }
  for (uint64_t seed = first; seed < first + count && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    back_up(seed % 2 == 0 ? std::vector{3} : std::vector{1, 2, 3}, seed);
    Random& random = fleet_->random();
    std::vector<int> voters{3, 4, 5};
    std::ranges::rotate(voters, voters.begin() + static_cast<int>(random.below(3)));
    move_to(voters);
    ASSERT_TRUE(commits(1 + random.below(100)));
    const ChangeId change_id = newest_change_id();
    if (random.below(2) == 0) {
      cut_power();
    }
    restore();
    const bool forks = random.below(2) == 0;
    forks ? let_the_backups_elect(random.below(4) * random.below(10))
          : expect_the_backups_to_wait();
    fleet_->run(Duration(random.below(3'000'000'000)));
    for (const auto& [master, backup] : backups_) {
      if (random.below(2) == 0) {
        machine(master).node->recovery().witness(kShard, {{change_id}});
      }
    }
    if (forks) {
      fleet_->heal();
      fleet_->run(3s);
      for (const auto& [master, backup] : backups_) {
        put_in({{master, {}}});
      }
    } else {
      let_the_owners_return({{change_id}});
    }
    expect_the_good_disks_to_win();
  }
}

// The true history has the later terms, and the false one the longer log. No change id tells them
// apart.
TEST_F(BackupsTest, NoSideOfAForkGivesUpWhatItHasAppliedWhateverTheOwnersSay) {
  back_up({1, 2, 3});
  for (int elections = 0; elections < 5; ++elections) {
    cut_power();
    ASSERT_TRUE(settles());
  }
  ASSERT_TRUE(commits(1));
  const ObservedCommit seen{newest_change_id(),
                            machine(1).node->recovery().commit_history(kShard).newest(),
                            newest_change_id()};
  cut_power();
  const MemoryDisk good = machine(1).disk;
  const std::map<int, MemoryDisk> others{{2, machine(2).disk}, {3, machine(3).disk}};
  const std::vector<Applied> rightful = std::exchange(fleet_->entries(kShard), {});
  restore();
  ASSERT_TRUE(commits(raw(seen.term_span.last)));
  fleet_->run(200ms);

  const ObservedCommit forked{newest_change_id(),
                              machine(2).node->recovery().commit_history(kShard).newest(),
                              newest_change_id()};
  fleet_->entries(kShard) = rightful;
  put_in({{1, good}});
  let_the_owners_return({seen});
  fleet_->heal();
  fleet_->run(10s);

  for (const int master : {1, 2, 3}) {
    ASSERT_EQ(machine(master).node->recovery().bears_out(kShard, seen), master == 1);
    ASSERT_EQ(machine(master).node->recovery().bears_out(kShard, forked), master != 1);
  }
  ASSERT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  put_in(others);
  expect_the_good_disks_to_win();
}

TEST_F(BackupsTest, OneGoodDiskThatIsPutBackBringsTheBackupsUpToDate) {
  back_up({1, 2, 3});
  const ObservedCommit seen = commit_one_entry();
  cut_power();
  const MemoryDisk good = machine(1).disk;
  restore();
  expect_the_backups_to_wait();
  let_the_owners_return({seen});
  ASSERT_FALSE(fleet_->run_until([&] { return a_backup_leads(); }, 3s));

  put_in({{1, good}});

  expect_the_good_disks_to_win();
  for (const int master : {1, 2, 3}) {
    EXPECT_TRUE(machine(master).node->recovery().bears_out(kShard, seen));
  }
}

TEST_F(BackupsTest, AGoodDiskIsNotOverwrittenByBackupsThatNoOwnerHasStopped) {
  back_up({1, 2, 3});
  ASSERT_TRUE(commits(1));
  const ObservedCommit seen{newest_change_id(),
                            machine(1).node->recovery().commit_history(kShard).newest(),
                            newest_change_id()};
  ASSERT_TRUE(commits());  // So each disk records that it has applied that.
  fleet_->run(200ms);
  cut_power();
  const MemoryDisk good = machine(3).disk;
  restore();
  let_the_backups_elect(10);

  put_in({{3, good}});
  fleet_->run(5s);

  EXPECT_TRUE(machine(3).node->recovery().bears_out(kShard, seen));
  EXPECT_FALSE(machine(3).node->caught_up());
}

TEST_F(BackupsTest, NorIsItIfItsLastEntryIsAllThatTheBackupsLack) {
  back_up({1, 2, 3});
  const ObservedCommit seen = commit_one_entry();
  cut_power();
  const MemoryDisk good = machine(3).disk;
  restore();
  let_the_backups_elect(10);

  put_in({{3, good}});
  fleet_->run(5s);

  EXPECT_TRUE(machine(3).node->recovery().bears_out(kShard, seen));
}

TEST_F(BackupsTest, AMasterIsNoRivalOnceItsGoodDiskIsBack) {
  back_up({1, 2, 3});
  commit_one_entry();
  cut_power();
  const MemoryDisk good = machine(3).disk;
  const std::map<int, MemoryDisk> others{{1, machine(1).disk}, {2, machine(2).disk}};
  restore();
  let_the_backups_elect(10);
  put_in({{3, good}});
  fleet_->run(5s);
  ASSERT_FALSE(fleet_->status(3).rivals.empty());

  put_in(others);
  for (const int master : {1, 2}) {  // So no new leader's word clears it up.
    machine(master).node->recovery().take_attendance({.missing = {"o0"}});
  }
  fleet_->run(5s);

  EXPECT_TRUE(fleet_->status(3).rivals.empty());
  EXPECT_EQ(fleet_->status(3).supplanted, 0U);
}

TEST_F(BackupsTest, MostGoodDisksGoOnBesideABackup) {
  back_up({1, 2, 3});
  const ObservedCommit seen = commit_one_entry();
  cut_power();
  const std::map<int, MemoryDisk> good{{1, machine(1).disk}, {2, machine(2).disk}};
  restore();
  expect_the_backups_to_wait();

  put_in(good);
  fleet_->run(5s);
  let_the_owners_return({seen});

  expect_the_good_disks_to_win();
  for (const int master : {1, 2, 3}) {
    EXPECT_TRUE(machine(master).node->recovery().bears_out(kShard, seen));
  }
}

TEST_F(BackupsTest, MostGoodDisksGoOnThoughOneHasMissedAllThatTheBackupLacks) {
  back_up({1, 2, 3});
  fleet_->crash(2);
  const ObservedCommit seen = commit_one_entry();
  fleet_->run(1s);
  cut_power();
  const std::map<int, MemoryDisk> good{{1, machine(1).disk}, {2, machine(2).disk}};
  restore();
  expect_the_backups_to_wait();

  put_in(good);
  let_the_owners_return({seen});

  expect_the_good_disks_to_win();
  for (const int master : {1, 2, 3}) {
    EXPECT_TRUE(machine(master).node->recovery().bears_out(kShard, seen));
  }
}

// Each return of a follower adds an empty entry.
TEST_F(BackupsTest, ABackupCatchesUpPastManyEmptyEntries) {
  back_up({1, 2, 3});
  for (int restarts = 0; restarts < 15; ++restarts) {
    fleet_->crash(3);
    ASSERT_TRUE(settles());
  }
  const ObservedCommit seen = commit_one_entry();
  cut_power();
  const std::map<int, MemoryDisk> good{{1, machine(1).disk}, {2, machine(2).disk}};
  restore();
  expect_the_backups_to_wait();

  put_in(good);
  let_the_owners_return({seen});

  expect_the_good_disks_to_win();
}

// The owners have seen nothing of it since the backups, but something of another group.
TEST_F(BackupsTest, AnIdleGroupGoesOnWhicheverOfItsDisksAreBackups) {
  for (uint64_t seed = 0; seed < 24 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    back_up({1, 2, 3}, seed);
    for (uint64_t restarts = 1 + (seed % 3 * 7); restarts > 0; --restarts) {
      fleet_->crash(3);
      ASSERT_TRUE(settles());
    }
    for (uint64_t elections = seed / 3 % 2 * 4; elections > 0; --elections) {
      cut_power();
      ASSERT_TRUE(settles());
    }
    const ObservedCommit seen = commit_one_entry(kRootGroup);
    cut_power();
    std::map<int, MemoryDisk> good{{1, machine(1).disk}};
    if (seed / 6 % 2 == 0) {
      good.emplace(2, machine(2).disk);
    }
    restore();
    for (const int master : {1, 2, 3}) {
      machine(master).node->recovery().witness(kRootGroup, {seen});
    }
    EXPECT_FALSE(fleet_->run_until([&] { return a_backup_leads(); }, 3s));

    put_in(good);

    expect_the_good_disks_to_win();
  }
}

TEST_F(BackupsTest, BackupsCatchUpWithAnIdleRightDiskOfAnyLength) {
  for (int restarts = 1; restarts <= 12 && !HasFailure(); ++restarts) {
    SCOPED_TRACE(std::to_string(restarts) + " restarts");
    back_up({1, 2, 3});
    for (int restart = 0; restart < restarts; ++restart) {
      fleet_->crash(3);
      ASSERT_TRUE(settles());
    }
    fleet_->run(1s);
    cut_power();
    const MemoryDisk good = machine(3).disk;
    restore();
    expect_the_backups_to_wait();

    put_in({{3, good}});
    fleet_->run(1s);
    let_the_owners_return();

    expect_the_good_disks_to_win();
  }
}

TEST_F(BackupsTest, AProposalThatIsYetToBeAppliedIsNotGivenUpWithTheEmptyEntriesBeforeIt) {
  back_up({1, 2, 3});
  for (int restarts = 0; restarts < 15; ++restarts) {
    fleet_->crash(3);
    ASSERT_TRUE(settles());
  }
  const int leader = fleet_->sure_leader(kShard).value();
  const size_t before = fleet_->committed(kShard);
  ASSERT_TRUE(machine(leader).node->propose(kShard, encode(uint64_t{1} << 60)));
  fleet_->crash(leader == 2 ? 1 : 2);  // So 3 must have it.
  ASSERT_TRUE(fleet_->run_until([&] { return fleet_->committed(kShard) > before; }));
  const ChangeId change_id = newest_change_id();
  const ObservedCommit seen{
      change_id, machine(leader).node->recovery().commit_history(kShard).newest(), change_id};
  cut_power();
  const MemoryDisk good = machine(3).disk;
  restore();
  let_the_backups_elect(3);

  put_in({{3, good}});
  fleet_->run(5s);

  EXPECT_NE(machine(3).node->recovery().commit_history(kShard).newest(), seen.term_span);
  EXPECT_TRUE(machine(3).node->recovery().bears_out(kShard, seen));
}

// Only 1 and 2 had the entry, and 2 has forgotten it.
TEST_F(BackupsTest, AMistakenOwnerDoesNotLowerTheFloorBelowACommittedEntry) {
  back_up({1, 2, 3});
  fleet_->crash(3);
  const ObservedCommit seen = commit_one_entry();
  ObservedCommit mistaken = seen;
  ++mistaken.term_span.first.random;
  cut_power();
  machine(2).disk = backups_.at(2);
  fleet_->heal();

  machine(1).node->recovery().witness(kShard, {mistaken});
  fleet_->run(5s);

  EXPECT_EQ(fleet_->sure_leader(kShard), std::nullopt);
  machine(1).node->recovery().witness(kShard, {});
  expect_the_good_disks_to_win();
  EXPECT_TRUE(machine(2).node->recovery().bears_out(kShard, seen));
}

TEST_F(BackupsTest, AnOwnerTellsBackupsFromGoodDisksThoughEitherHasHadHundredsOfLeadersSince) {
  back_up({1});
  const ObservedCommit seen = commit_one_entry();
  const auto bears_it_out_after_many_term_spans = [&] {
    for (int term_spans = 0; term_spans < 300; ++term_spans) {
      fleet_->crash(1);
      fleet_->start(1);
      EXPECT_TRUE(commits(1));
    }
    return machine(1).node->recovery().bears_out(kShard, seen);
  };

  EXPECT_TRUE(bears_it_out_after_many_term_spans());
  restore();
  fleet_->entries(kShard).clear();
  EXPECT_FALSE(bears_it_out_after_many_term_spans());
}

TEST(CensusTest, NoOwnersWordLowersTheFloor) {
  const std::vector<MasterId> voters{founder_id("a"), founder_id("b"), founder_id("c")};
  const LogSummary log{
      .last = {Term{2}, LogIndex{9}}, .voters = voters, .can_campaign = true, .is_intact = true};
  LogSummary doubted = log;
  doubted.last = {Term{3}, LogIndex{5}};
  doubted.is_behind = true;
  const Logs logs{{voters[0], log}, {voters[1], log}, {voters[2], doubted}};

  EXPECT_EQ(take_census(logs, [](MasterId) { return false; }).last, doubted.last);
}

TEST(CensusTest, ALearnerSetsNoFloorIfTheBestVoterLacksOnlyItsEmptyEntries) {
  const std::vector<MasterId> voters{founder_id("a"), founder_id("b")};
  const TermSpan term_span{Term{2}, {LogIndex{3}, 1}, LogIndex{3}};
  const LogSummary voter{.last = {Term{2}, LogIndex{9}},
                         .voters = voters,
                         .can_campaign = true,
                         .is_intact = true,
                         .term_span = term_span};
  const EntryId later{Term{4}, LogIndex{5}};
  const LogSummary learner{
      .last = later, .applied = later, .voters = voters, .is_intact = true, .term_span = term_span};
  const auto floor = [&](const LogSummary& second, const LogSummary& third) {
    const Logs logs{{voters[0], voter}, {voters[1], second}, {founder_id("c"), third}};
    return take_census(logs, [](MasterId) { return false; }).last;
  };
  LogSummary with_a_proposal = learner;
  with_a_proposal.term_span.last = LogIndex{4};
  LogSummary with_a_change = learner;
  with_a_change.membership_history.change_ids.push_back({LogIndex{4}, 1});
  LogSummary best_without_it = voter;
  best_without_it.last = {Term{3}, LogIndex{3}};
  best_without_it.term_span = {};

  EXPECT_EQ(floor(voter, learner), voter.last);
  EXPECT_EQ(floor(voter, with_a_proposal), later);
  EXPECT_EQ(floor(voter, with_a_change), later);
  EXPECT_EQ(floor(best_without_it, learner), later);
}

TEST(RejoinTest, AnswersFromBeforeAChangeDoNotMakeAGroupLost) {
  const MasterId self = founder_id("a");
  const MasterId other = founder_id("b");
  const LogSummary log{.last = {Term{2}, LogIndex{4}}, .voters = {self, other}, .is_intact = true};
  Rejoin rejoin(self, LifeId{1});
  Witness witness;
  const auto is_lost = [&] {
    rejoin.tally(log, true, {}, {}, witness, [](MasterId) { return std::nullopt; });
    return rejoin.is_lost();
  };

  rejoin.on_answer(other, {LifeId{1}, rejoin.query().round, log});
  witness.take_owners_word({{.change_id = {LogIndex{5}, 1}}});
  EXPECT_FALSE(is_lost());
  rejoin.on_answer(other, {LifeId{1}, rejoin.query().round, log});
  EXPECT_TRUE(is_lost());
}

TEST(CommitHistoryTest, AFalseHistoryLacksWhatWasSeenThoughItHasTheSameTermsAndIndexes) {
  CommitHistory backup;
  backup.add(Term{2}, LogIndex{3}, as_bytes("before"));
  CommitHistory rightful = backup;
  rightful.add(Term{2}, LogIndex{4}, as_bytes("soon after"));
  rightful.add(Term{3}, LogIndex{6}, as_bytes("later"));

  for (uint64_t index = 6; index < 100; ++index) {
    backup.add(Term{3}, LogIndex{index}, as_bytes("false"));
  }

  for (const TermSpan seen : rightful.term_spans) {
    EXPECT_TRUE(rightful.has(seen));
    EXPECT_FALSE(backup.has(seen));
  }
}

TEST(CommitHistoryTest, AFalseHistoryThatIsContinuedWithTrueEntriesHasNoneOfTheirTermSpans) {
  CommitHistory rightful;
  CommitHistory mixed;
  rightful.add(Term{2}, LogIndex{3}, as_bytes("true"));
  mixed.add(Term{2}, LogIndex{3}, as_bytes("false"));

  for (uint64_t term = 3; term < 6; ++term) {
    rightful.add(Term{term}, LogIndex{2 * term}, as_bytes("later"));
    mixed.add(Term{term}, LogIndex{2 * term}, as_bytes("later"));
    EXPECT_FALSE(mixed.has(rightful.newest()));
  }
}

TEST(CommitHistoryTest, AHistoryBeganWithALogOnlyIfThatHasSkippedNoProposal) {
  CommitHistory commit_history;
  commit_history.add(Term{2}, LogIndex{3}, as_bytes("first"));
  const TermSpan begun = commit_history.newest();
  commit_history.add(Term{2}, LogIndex{5}, as_bytes("second"));

  EXPECT_TRUE(commit_history.began_with({}, Term{2}, LogIndex{2}));
  EXPECT_TRUE(commit_history.began_with(begun, Term{2}, LogIndex{4}));
  EXPECT_TRUE(commit_history.began_with(commit_history.newest(), Term{3}, LogIndex{6}));
  EXPECT_FALSE(commit_history.began_with({}, Term{3}, LogIndex{3}));
  EXPECT_FALSE(commit_history.began_with(begun, Term{3}, LogIndex{5}));
}

TEST(CommitHistoryTest, ALongHistoryVouchesForItsLatestTermSpansAndNeverForThoseOfAnother) {
  CommitHistory rightful;
  rightful.add(Term{1}, LogIndex{2}, as_bytes("true"));
  const TermSpan seen = rightful.newest();

  CommitHistory backup;
  std::vector<TermSpan> own;
  for (uint64_t term = 1; term <= CommitHistory::kTermSpansInChunk + 10; ++term) {
    backup.add(Term{term}, LogIndex{2 * term}, as_bytes("false"));
    own.push_back(backup.newest());
    ASSERT_FALSE(backup.has(seen));
    ASSERT_FALSE(backup.began_with(seen, seen.term, seen.last));
  }

  backup = backup.latest();
  EXPECT_FALSE(backup.has(seen));
  EXPECT_FALSE(backup.began_with(seen, seen.term, seen.last));
  EXPECT_TRUE(backup.has({}));
  EXPECT_TRUE(std::all_of(own.begin() + 10, own.end(),
                          [&](TermSpan term_span) { return backup.has(term_span); }));
  EXPECT_EQ(backup.term_spans.size(), CommitHistory::kTermSpansInChunk);
}

TEST(WitnessTest, AnOwnersWordOutweighsAnotherMastersButNeverCostsADiskItsOwnChanges) {
  const MembershipHistory rightful{.change_ids = {{LogIndex{5}, 1}}};
  const MembershipHistory rival{.change_ids = {{LogIndex{7}, 3}}};
  Witness bystander;
  bystander.hear(rival, LogIndex{9});
  Witness party;
  party.remember(rival, LogIndex{9});
  EXPECT_FALSE(bystander.accepts(rightful));
  EXPECT_FALSE(party.is_supplanted_by(rightful));

  bystander.take_owners_word({{rightful.newest()}});
  party.take_owners_word({{rightful.newest()}});

  EXPECT_TRUE(bystander.accepts(rightful));
  EXPECT_FALSE(party.accepts(rightful) || party.accepts(rival));
  EXPECT_TRUE(party.is_supplanted_by(rightful));
  EXPECT_TRUE(party.accepts(MembershipHistory::after_reset(LogIndex{1 << 20})));
}

TEST(WitnessTest, NeitherAChangeNorAResetIsRememberedBeforeItIsCommitted) {
  Witness witness;
  witness.hear({.change_ids = {{LogIndex{5}, 1}}}, LogIndex{4});
  witness.hear(MembershipHistory::after_reset(LogIndex{1 << 20}), LogIndex{1 << 20});
  EXPECT_TRUE(witness.accepts({}));
}

TEST_F(BackupsTest, AHistoryHasItsOwnChangeIdsAndNoOthersHoweverManyChangesFollow) {
  back_up({1});
  std::vector<ChangeId> change_ids;
  while (change_ids.size() < 40) {
    move_to(change_ids.size() % 2 == 0 ? std::vector{1, 2} : std::vector{1});
    change_ids.push_back(newest_change_id());
  }

  const MembershipHistory membership_history =
      machine(1).node->recovery().membership_history(kShard);
  for (const ChangeId change_id : change_ids) {
    EXPECT_TRUE(membership_history.has(change_id));
    EXPECT_FALSE(membership_history.has({change_id.index, change_id.random + 1}));
  }
}

}  // namespace
}  // namespace poolkv::consensus
