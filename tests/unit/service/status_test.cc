#include "admin/status.h"

#include <gmock/gmock.h>

#include "base/master_id.h"

namespace poolkv::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

protocol::MasterStatus answer_of(std::string name, std::vector<protocol::ShardStatus> shards) {
  const auto owner = [](const std::string& owner_name, uint32_t incarnation) {
    return protocol::OwnerStatus{.member = {{owner_name, owner_name}, Incarnation{incarnation}},
                                 .report = {.incarnation = Incarnation{incarnation}},
                                 .copies = incarnation,
                                 .since_proof_of_life = 300ms};
  };
  return {.name = name,
          .id = founder_id(name),
          .caught_up = true,
          .leads_root = name == "m0",
          .settings = {.shards = 2},
          .masters = {{founder_id("m0"), "m0"}, {founder_id("m1"), "m1"}},
          .owners = {owner("o10", 10), owner("o9", 9)},
          .shards = std::move(shards),
          .reach = 2,
          .formats = protocol::FormatStatus{kNewestFormat}};
}

TEST(FleetStatus, CountsEachShardOnceByItsNewestLeader) {
  const FleetStatus status =
      combine({answer_of("m0", {{GroupId{1}, Term{3}, 10}, {GroupId{2}, Term{5}, 20}}),
               answer_of("m1", {{GroupId{2}, Term{4}, 19}})});
  EXPECT_EQ(status.values, 30);
  EXPECT_EQ(status.masters[0].leads, 2);
  EXPECT_EQ(status.masters[1].leads, 0);
  EXPECT_EQ(status.owners[0].member.identity.name, "o9");
  EXPECT_EQ(status.owners[0].copies, 18);
  EXPECT_THAT(status.problems(), ElementsAre());
}

TEST(FleetStatus, AnOwnerMustHaveProvedThatItStillRuns) {
  FleetStatus status =
      combine({answer_of("m0", {{GroupId{1}}, {GroupId{2}}}), answer_of("m1", {})});
  EXPECT_THAT(status.problems(300ms), ElementsAre());
  EXPECT_THAT(status.problems(299ms), ElementsAre(HasSubstr("root's leader: o9, o10")));
  status.owners[0].since_proof_of_life = Duration::max();
  EXPECT_THAT(status.problems(), ElementsAre(testing::EndsWith("root's leader: o9")));
}

TEST(FleetStatus, SaysWhatItCouldNotSee) {
  const FleetStatus status = combine({answer_of("m1", {{GroupId{2}, Term{4}, 19, 3}})});
  EXPECT_FALSE(status.is_complete());
  EXPECT_THAT(status.problems(),
              ElementsAre(HasSubstr("root group has no leader"), HasSubstr("1 of 2 shards"),
                          HasSubstr("m0 is unreachable"), HasSubstr("3 values")));
}

TEST(FleetStatus, NamesNoOwnerForHavingSeenWhatOnlySomeVotersLack) {
  std::vector answers{answer_of("m0", {}), answer_of("m1", {})};
  for (protocol::MasterStatus& answer : answers) {
    answer.groups = {
        {.group = GroupId{1}, .is_intact = true, .voters = {answers[0].id, answers[1].id}}};
  }
  const auto objection = testing::Contains(HasSubstr("what master m1 lacks"));

  answers[1].groups[0].is_behind = true;
  answers[1].objectors = {"o9"};
  EXPECT_THAT(combine(answers).problems(), testing::Not(objection));
  answers[0].groups[0].is_behind = true;
  EXPECT_THAT(combine(answers).problems(), objection);
}

TEST(FleetStatus, NamesTheNodesOfAnotherFleetAndCountsNothingOfTheirs) {
  protocol::MasterStatus ours = answer_of("m0", {{GroupId{1}, Term{3}, 10}, {GroupId{2}, Term{3}}});
  ours.fleet = protocol::FleetId{1};
  ours.strays = {{"old", true}, {"new", false}};
  protocol::MasterStatus theirs = answer_of("m1", {{GroupId{1}, Term{9}, 500}});
  theirs.fleet = protocol::FleetId{2};
  const FleetStatus status = combine({theirs, ours});
  EXPECT_EQ(status.values, 10);
  EXPECT_EQ(status.masters[1].state, MasterState::kForeign);
  EXPECT_THAT(status.problems(),
              testing::IsSupersetOf({"masters of another fleet: m1", "owners of another fleet: old",
                                     "owners that have not managed to join: new"}));
}

// Of one shard, with every master a sound voter.
std::vector<protocol::MasterStatus> sound_fleet(uint32_t masters) {
  protocol::MasterStatus first = answer_of("m0", {{GroupId{1}, Term{2}}});
  first.settings.shards = 1;
  first.masters.clear();
  for (uint32_t index = 0; index < masters; ++index) {
    const std::string name = "m" + std::to_string(index);
    first.masters.push_back({founder_id(name), name});
    first.root_voters.push_back(founder_id(name));
  }
  first.sound_root_voters = first.shards[0].voters = first.shards[0].sound_voters =
      first.root_voters;
  std::vector<protocol::MasterStatus> answers{first};
  for (uint32_t index = 1; index < masters; ++index) {
    answers.push_back(answer_of(first.masters[index].name, {}));
  }
  return answers;
}

TEST(FleetStatus, ASoundFleetOfAnySizeIsHealthyAndSaysWhatItCanSpare) {
  for (const auto& [masters, spare] : {std::pair(1, 0), {2, 0}, {3, 1}, {4, 1}, {5, 2}}) {
    const FleetStatus status = combine(sound_fleet(masters));
    EXPECT_EQ(status.spare_masters, spare);
    EXPECT_THAT(status.problems(), ElementsAre());
  }
}

TEST(FleetStatus, MastersOfOneFleetAreNotAtOddsBecauseTheirNamesakesInAnotherCallThem) {
  auto answers = sound_fleet(3);
  for (protocol::MasterStatus& answer : answers) {
    answer.fleet = protocol::FleetId{1};
  }
  answers[0].claimants = {"m1"};
  answers[1].claimants = {"m0"};
  EXPECT_THAT(combine(answers).problems(), ElementsAre());
}

TEST(FleetStatus, TheWeakestGroupDecidesWhatCanBeSpared) {
  auto answers = sound_fleet(5);
  answers[0].shards[0].sound_voters.pop_back();
  EXPECT_EQ(combine(answers).spare_masters, 1);
  answers[1].disk_stalled = true;
  EXPECT_THAT(combine(answers).problems(),
              ElementsAre(HasSubstr("no master to spare"), HasSubstr("m1 has a disk"),
                          HasSubstr("m4 does not keep up")));
}

TEST(FleetStatus, MastersThatWereDismissedFromAnEarlierFleetDoNotOutvoteThisOne) {
  auto answers = sound_fleet(1);
  answers[0].fleet = protocol::FleetId{2};
  answers.push_back({.name = "m1", .fleet = protocol::FleetId{1}});
  answers.push_back({.name = "m2", .fleet = protocol::FleetId{1}});
  EXPECT_THAT(combine(answers).problems(), ElementsAre("masters of another fleet: m1, m2"));
}

TEST(FleetStatus, AVoterThatHasSinceBeenRemovedCountsAsALostDisk) {
  auto answers = sound_fleet(3);
  const std::vector<MasterId> all = answers[0].root_voters;
  answers[0].shard_map = {all, all};
  answers[0].groups = {{.group = kRootGroup, .has_leader = true}};
  answers[0].shards.clear();
  // Only m1 has the shard, as it was before m0 took the place of another.
  answers[1].groups = {{.group = GroupId{1},
                        .is_intact = true,
                        .last = {Term{2}},
                        .voters = {all[1], all[2], founder_id("m9")}}};
  EXPECT_THAT(combine(answers).lost_groups, ElementsAre(GroupId{1}));
}

TEST(FleetStatus, ADiskThatDoesNotHaveItsNameIsNeverLive) {
  auto answers = sound_fleet(3);
  answers[2].id = new_disk_id("m2", 7);
  EXPECT_EQ(combine(answers).masters[2].state, MasterState::kCatchingUp);
  answers[0].retired = {answers[2].id};
  EXPECT_THAT(combine(answers).problems(),
              testing::Contains(HasSubstr("m2 runs on a retired disk")));
}

TEST(FleetStatus, NeverAdvisesWipingARetiredDiskWithoutWhichAGroupHasNoMajority) {
  const auto advice = [](size_t masters, size_t heard) {
    std::vector<protocol::MasterStatus> answers = sound_fleet(masters);
    protocol::ReplicaStatus replica{.is_intact = true};
    std::ranges::transform(answers, std::back_inserter(replica.voters),
                           &protocol::MasterStatus::id);
    answers.resize(heard);
    for (protocol::MasterStatus& answer : answers) {
      answer.groups = {replica};
      answer.retired = {founder_id("m0")};
      answer.masters[0].id = new_disk_id("m0", 7);
    }
    return combine(answers).problems();
  };
  const auto keep = testing::Contains(HasSubstr("do not wipe it"));
  const auto wipe = testing::Contains(HasSubstr("start it on an empty disk"));
  for (const auto& problems : {advice(1, 1), advice(2, 2), advice(3, 2)}) {
    EXPECT_THAT(problems, testing::AllOf(keep, testing::Not(wipe)));
  }
  EXPECT_THAT(advice(3, 3), wipe);
}

TEST(FleetStatus, NamesAnOwnerThatIsFarSlowerThanTheOthers) {
  const auto with_backlogs = [](Duration first, Duration second) {
    auto answers = sound_fleet(3);
    answers[0].owners[0].report.backlog = first;
    answers[0].owners[1].report.backlog = second;
    return combine(answers);
  };
  EXPECT_THAT(with_backlogs(30ms, 1ms).warnings(), ElementsAre(HasSubstr(": o10 (30 times")));
  EXPECT_THAT(with_backlogs(30ms, 1ms).problems(), ElementsAre());
  EXPECT_THAT(with_backlogs(30ms, 20ms).warnings(), ElementsAre());
  EXPECT_THAT(with_backlogs(30ms, 0ms).warnings(), ElementsAre());
}

TEST(FleetStatus, NamesTheOwnersThatAreAwaited) {
  auto answers = sound_fleet(3);
  for (protocol::MasterStatus& answer : answers) {
    answer.owners[0].member.pool->awaited = {Incarnation{1}};
    answer.owners[1].member.pool->is_restarting = true;
    answer.owners[1].member.state = protocol::OwnerState::kSilent;
  }
  EXPECT_THAT(
      combine(answers).problems(),
      testing::IsSupersetOf({"owners that are awaited back from a restart: o9",
                             "owners that are awaited while they reclaim their pools: o10"}));
}

TEST(FleetStatus, IsNotHealthyWhileAnOwnerCannotServe) {
  const auto problems_if = [](auto change) {
    auto answers = sound_fleet(3);
    answers[0].owners[0].member.identity.pool_bytes = kMiB;
    change(answers[0].owners[0].report);
    return combine(answers).problems();
  };
  EXPECT_THAT(problems_if([](auto& report) { report = {}; }),
              ElementsAre(HasSubstr("yet to report")));
  EXPECT_THAT(problems_if([](auto& report) { report.unleased_shards = {GroupId{1}}; }),
              ElementsAre(HasSubstr("lack serving leases: o10")));
  EXPECT_THAT(problems_if([](auto& report) { report.unreachable_peers = {Incarnation{9}}; }),
              ElementsAre(HasSubstr("o10 with o9")));
  EXPECT_THAT(problems_if([](auto& report) { report.pinned_bytes = kMiB; }),
              ElementsAre(HasSubstr("pinned values: o10")));
}

}  // namespace
}  // namespace poolkv::admin
