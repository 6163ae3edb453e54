#include "master/core/membership/fleet_state.h"

#include <gtest/gtest.h>

#include "base/master_id.h"

namespace poolkv::master {
namespace {

using protocol::Action;
using protocol::Order;

class FleetStateTest : public testing::Test {
 protected:
  FleetStateTest() {
    apply(FoundFleet{.masters = {{founder_id("m0"), "m0"}, {founder_id("m1"), "m1"}}});
    apply(SetSecret{{1, 2}});
  }

  RootEffect apply(const RootCommand& command) {
    return state_.apply(index_ = successor(index_), command);
  }
  std::string answer_to(const Order& order) {
    return apply(order).result.value_or(protocol::OrderResult{.error = "no answer"}).error;
  }

  FleetState state_;
  LogIndex index_{};
};

TEST_F(FleetStateTest, AnOrderThatIsSentAgainIsAnsweredAlike) {
  EXPECT_EQ(answer_to({Action::kRemoveMaster, "m1", "", 1}), "");
  EXPECT_EQ(answer_to({Action::kForgetMaster, "m1", "", 2}), "");
  EXPECT_EQ(answer_to({Action::kForgetMaster, "m1", "", 2}), "");
  EXPECT_EQ(answer_to({Action::kAddMaster, "m1", "address", 3}), "");
  EXPECT_EQ(answer_to({Action::kForgetMaster, "m1", "", 2}), "");
  EXPECT_EQ(answer_to({Action::kRemoveMaster, "m1", "", 1}), "");
  EXPECT_FALSE(state_.facts().masters.at(1).leaving);
}

TEST_F(FleetStateTest, AnOrderThatIsSentAgainDoesNotRemoveAnOwnerThatHasJoinedSince) {
  apply(protocol::Register{{"o0"}});
  EXPECT_EQ(answer_to({Action::kRemoveOwner, "o0", "", 1}), "");
  apply(protocol::Register{{"o0"}, Incarnation{1}});
  EXPECT_EQ(answer_to({Action::kRemoveOwner, "o0", "", 1}), "");
  EXPECT_NE(state_.find(Incarnation{2}), nullptr);
}

class RelayedRosterTest : public FleetStateTest {
 protected:
  static constexpr GroupId kShard{1};
  static constexpr Incarnation kNewcomer{1};

  const MasterId m0_ = founder_id("m0");
  const MasterId m1_ = founder_id("m1");
  RelayedRoster relayed_roster_{.version = LogIndex{4},
                                .newest = kNewcomer,
                                .members = {{{"o0"}, kNewcomer}},
                                .shard_map = {{}, {{m0_, m1_}}}};
};

TEST_F(RelayedRosterTest, NoneIsTakenThatWasChangedOrSealedWithAnotherKey) {
  const DigestSecret key{3, 4};
  protocol::SealedRelayedRoster sealed = seal(relayed_roster_, key, {});
  EXPECT_TRUE(unseal(sealed, key));
  EXPECT_FALSE(unseal(sealed, {3, 5}));
  EXPECT_FALSE(unseal(seal(relayed_roster_, {}, {}), {}));
  relayed_roster_.version = LogIndex{5};
  sealed.bytes = seal(relayed_roster_, {}, {}).bytes;
  EXPECT_FALSE(unseal(sealed, key));
}

TEST_F(RelayedRosterTest, ItStandsBesideTheFactsUntilTheyHaveCaughtUp) {
  state_.take(relayed_roster_);
  state_.take({.version = LogIndex{3}});
  EXPECT_EQ(state_.roster().version, LogIndex{4});
  EXPECT_TRUE(state_.identity_of(kNewcomer));
  EXPECT_TRUE(state_.facts().members.empty());

  apply(protocol::Register{{"o1"}, Incarnation{7}});
  EXPECT_EQ(state_.roster().version, LogIndex{4});
  apply(protocol::Register{{"o0"}});
  apply(Order{Action::kRemoveOwner, "o0"});
  EXPECT_EQ(state_.roster().version, LogIndex{5});
  EXPECT_FALSE(state_.identity_of(kNewcomer));
}

TEST_F(RelayedRosterTest, AShardWithOtherVotersThanTheMapsMayBeABackupsAndAdmitsNoNewcomer) {
  state_.take(relayed_roster_);
  EXPECT_TRUE(state_.may_admit_newcomers(kShard, {m1_, m0_}));
  EXPECT_FALSE(state_.may_admit_newcomers(kShard, {m0_}));
}

TEST_F(RelayedRosterTest, ItDoesNotOutliveItsFleet) {
  state_.take(relayed_roster_);
  state_.restore({});
  EXPECT_EQ(state_.roster().version, LogIndex{});
}

}  // namespace
}  // namespace poolkv::master
