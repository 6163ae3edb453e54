#include "admin/status.h"

#include <gmock/gmock.h>

namespace poolkv::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

protocol::MasterStatus answer_of(std::string name, std::vector<protocol::ShardStatus> shards) {
  const auto owner = [](const std::string& owner_name, uint32_t incarnation) {
    return protocol::OwnerStatus{.member = {{owner_name, owner_name}, Incarnation{incarnation}},
                                 .copies = incarnation};
  };
  return {.name = name,
          .caught_up = true,
          .leads_root = name == "m0",
          .settings = {.shards = 2},
          .masters = {{.name = "m0"}, {.name = "m1"}},
          .owners = {owner("o10", 10), owner("o9", 9)},
          .shards = std::move(shards)};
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

TEST(FleetStatus, SaysWhatItCouldNotSee) {
  const FleetStatus status = combine({answer_of("m1", {{GroupId{2}, Term{4}, 19, 3}})});
  EXPECT_FALSE(status.is_complete());
  EXPECT_THAT(status.problems(),
              ElementsAre(HasSubstr("root group has no leader"), HasSubstr("1 of 2 shards"),
                          HasSubstr("m0 is unreachable"), HasSubstr("3 values")));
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

}  // namespace
}  // namespace poolkv::admin
