// When the tool gives an order to stopped groups, and when the status advises one.
#include <gmock/gmock.h>

#include "admin/recovery.h"
#include "admin/witnesses.h"
#include "base/master_id.h"

namespace poolkv::admin {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// The masters a, b and c have restarted. The fleet has only its root.
class OrdersTest : public testing::Test {
 protected:
  protocol::MasterStatus& hear(const std::string& name) {
    const std::vector voters{founder_id("a"), founder_id("b"), founder_id("c")};
    return survey_.answers.emplace_back(
        protocol::MasterStatus{.name = name,
                               .id = founder_id(name),
                               .version = LogIndex{1},
                               .masters = {{voters[0], "a"}, {voters[1], "b"}, {voters[2], "c"}},
                               .fleet = protocol::FleetId{1},
                               .groups = {{.is_intact = true, .last = {Term{2}}, .voters = voters}},
                               .shard_map = {voters}});
  }

  void hear_empty(const std::string& name) {
    survey_.answers.push_back({.name = name, .id = new_disk_id(name, 7)});
  }

  std::string refusal_to_recover(const std::vector<std::string>& without) const {
    const auto order = plan_recovery(survey_, without);
    return order ? "" : order.error().message;
  }

  std::string refusal_to_reset(const std::vector<std::string>& without) const {
    const auto order = plan_reset(survey_, without, protocol::Generation{1});
    return order ? "" : order.error().message;
  }

  std::string objection_of_owners(const std::vector<std::string>& gone_owners) const {
    const Result<> checked = check_with_owners(survey_, gone_owners);
    return checked ? "" : checked.error().message;
  }

  std::vector<std::string> problems() const {
    return combine(survey_.answers, survey_.strangers).problems();
  }

  Survey survey_;
};

TEST_F(OrdersTest, AnEmptyDiskCallsForAnOrderThatTheToolTakes) {
  hear("a");
  hear("b");
  hear_empty("c");
  EXPECT_THAT(problems(), Contains(HasSubstr("`poolkv recover --without c`")));
  EXPECT_EQ(refusal_to_recover({"c"}), "");
  EXPECT_THAT(refusal_to_recover({"b", "c"}), HasSubstr("b answers"));
}

TEST_F(OrdersTest, APredecessorCanBeGivenUpWhileItsSuccessorAnswers) {
  hear("a");
  hear("b");
  hear("c").id = new_disk_id("c", 7);
  EXPECT_THAT(problems(), Contains(HasSubstr("`poolkv recover --without c`")));
  EXPECT_EQ(refusal_to_recover({"c"}), "");
}

TEST_F(OrdersTest, AVoterThatTheRootHasForgottenIsGivenUpByItsNameOrItsLabel) {
  for (const char* name : {"a", "b", "c"}) {
    hear(name).groups[0].voters.push_back(founder_id("d"));
  }
  const std::string label = label_of(founder_id("d"));
  EXPECT_THAT(problems(), Contains(HasSubstr("`poolkv recover --without " + label)));
  EXPECT_EQ(refusal_to_recover({label}), "");
  EXPECT_EQ(refusal_to_recover({"d"}), "");
  EXPECT_THAT(refusal_to_recover({"e"}), HasSubstr("no master named"));
}

// Its log goes by its own list, which has a place for d that no disk has taken yet.
TEST_F(OrdersTest, AMasterThatIsAddedAgainOnItsOldDiskMayBeNamedAsALogAdvises) {
  hear("a").masters.push_back({vacant_id("d"), "d"});
  hear("b");
  hear("d").groups[0].last = {};
  EXPECT_EQ(refusal_to_recover({"c", "d"}), "");
  EXPECT_EQ(refusal_to_recover({"c"}), "");
}

TEST_F(OrdersTest, NoRecoveryPassesOverAMasterThatOnlyTheOperatorKnows) {
  hear("b");
  hear("c");
  survey_.strangers = {"host:7100"};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
  EXPECT_THAT(refusal_to_recover({"a"}), HasSubstr("host:7100 does not answer"));
  EXPECT_EQ(refusal_to_recover({"a", "host:7100"}), "");
}

TEST_F(OrdersTest, NoResetPassesOverAMasterThatOnlyTheOperatorKnows) {
  hear("a");
  hear_empty("b");
  hear_empty("c");
  EXPECT_THAT(problems(), Contains(HasSubstr("poolkv reset")));
  survey_.strangers = {"host:7100"};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
  EXPECT_THAT(refusal_to_reset({}), HasSubstr("host:7100 does not answer"));
  EXPECT_EQ(refusal_to_reset({"b", "c", "host:7100"}), "");
}

TEST_F(OrdersTest, NoOrderPassesOverAMasterThatOnlyTheOwnersKnow) {
  hear("b");
  hear("c").hearsay = {LogIndex{2}, {{founder_id("b"), "b"}, {new_disk_id("d", 7), "d"}}};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
  EXPECT_THAT(refusal_to_recover({"a"}), HasSubstr("d does not answer"));
  EXPECT_THAT(refusal_to_reset({"a"}), HasSubstr("d does not answer"));
  EXPECT_EQ(refusal_to_recover({"a", "d"}), "");
}

TEST_F(OrdersTest, NoResetPassesOverAVoterThatOnlyALogKnows) {
  hear("a").groups[0].voters[2] = founder_id("d");
  hear_empty("b");
  hear_empty("c");
  EXPECT_THAT(refusal_to_reset({}), HasSubstr(label_of(founder_id("d")) + " does not answer"));
  EXPECT_EQ(refusal_to_reset({"b", "c", "d"}), "");
}

TEST_F(OrdersTest, NoRecoveryPassesOverAMasterThatMayHaveGainedAVoteUnseen) {
  for (const char* name : {"b", "c"}) {
    hear(name).masters.push_back({founder_id("d"), "d"});
  }
  EXPECT_THAT(refusal_to_recover({"a"}), HasSubstr("d does not answer"));
  hear_empty("d");
  EXPECT_THAT(refusal_to_recover({"a"}), HasSubstr("d does not answer"));
  EXPECT_EQ(refusal_to_recover({"a", "d"}), "");
}

TEST_F(OrdersTest, NoResetPassesOverADiskThatAnotherHasDisplaced) {
  hear("a");
  hear_empty("b");
  hear_empty("c");
  protocol::MasterStatus& successor = survey_.answers[2];
  successor.groups = {{}};
  survey_.answers[0].masters[2].id = successor.id;
  EXPECT_THAT(problems(), Contains(HasSubstr("`poolkv reset --without b,c`")));
  EXPECT_THAT(refusal_to_reset({}), HasSubstr("b,c does not answer with its own disk"));
  EXPECT_THAT(refusal_to_reset({"b"}), HasSubstr("c does not answer with its own disk"));
  EXPECT_EQ(refusal_to_reset({"b", "c"}), "");
}

TEST_F(OrdersTest, NoOrderPassesOverAnOwnerThatIsNeitherHeardNorNamed) {
  using enum protocol::OwnerState;
  hear("b").owners = {{{.identity = {"heard"}}},
                      {{.identity = {"live"}}},
                      {{.identity = {"silent"}, .state = kSilent}},
                      {{.identity = {"drained"}, .state = kSilent, .leaving = true}},
                      {{.identity = {"removed"}, .state = kRemoved}}};
  hear("c").witnesses.owners = {"heard"};
  EXPECT_THAT(objection_of_owners({}), testing::EndsWith("--without-owners live,silent"));
  EXPECT_THAT(objection_of_owners({"live"}), testing::EndsWith("--without-owners silent"));
  EXPECT_EQ(objection_of_owners({"live", "silent"}), "");
}

TEST_F(OrdersTest, AnOwnerThatReachesOnlyAnEmptyDiskIsNotHeard) {
  hear("b").owners = {{{.identity = {"o"}}}};
  hear_empty("a");
  survey_.answers[1].witnesses.owners = {"o"};
  EXPECT_THAT(objection_of_owners({}), testing::EndsWith("--without-owners o"));
}

TEST_F(OrdersTest, AnOwnerThatHasGoneOnToAnotherFleetIsNotHeard) {
  protocol::MasterStatus& answer = hear("b");
  answer.owners = {{{.identity = {"o"}}}};
  answer.witnesses.owners = {"o"};
  answer.strays = {{.name = "o", .is_foreign = true}};
  EXPECT_THAT(objection_of_owners({}), testing::EndsWith("--without-owners o"));
}

TEST_F(OrdersTest, NoOrderPassesOverADiskThatAnOwnerHears) {
  hear("b");
  hear("c").witnesses = {{"o"}, {{founder_id("b"), "o"}, {founder_id("c"), "o"}}};
  EXPECT_EQ(objection_of_owners({}), "");
  hear_empty("a");
  survey_.answers[1].witnesses.heard.push_back({founder_id("a"), "o"});
  EXPECT_THAT(objection_of_owners({"o"}), HasSubstr("the owner o still hears a"));
}

}  // namespace
}  // namespace poolkv::admin
