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

}  // namespace
}  // namespace poolkv::master
