// A master asks its owners before it obeys an order for a group that has stopped.
#include <gmock/gmock.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using testing::HasSubstr;

constexpr LinkId kTool{100};
constexpr LinkId kThirdOwner{101};

class ForgedOrdersTest : public testing::Test {
 protected:
  ForgedOrdersTest() {
    rig_.frontend().on_link_up(kTool, protocol::Party::kOperator, "tool", kNewestFormat);
  }

  void send(LinkId link, const protocol::ToMaster& message) {
    ASSERT_TRUE(rig_.frontend().on_batch(link, encode(message), rig_.now()));
    rig_.pass(50ms);
  }

  void check_in(const protocol::CheckIn& message) {
    rig_.frontend().on_link_up(kThirdOwner, protocol::Party::kOwner, "third", kNewestFormat);
    send(kThirdOwner, message);
  }

  std::string why_it_ignores(const protocol::ToMaster& order) {
    send(kTool, order);
    return rig_.master().take_ignored_order();
  }

  Rig rig_;
  const protocol::MasterStatus status_ = rig_.master().status(rig_.now());
  const std::vector<protocol::SeenMaster> seen_{{.id = status_.id, .groups = {{}}}};
  const protocol::Recover recovery_{{founder_id("other")}, seen_};
};

TEST_F(ForgedOrdersTest, NoVoterIsGivenUpWhileAnOwnerHearsAMasterThatTheOrderLeavesOut) {
  EXPECT_EQ(why_it_ignores(recovery_), "");

  check_in({.fleet = status_.fleet, .heard = {status_.id, founder_id("other")}});

  EXPECT_THAT(why_it_ignores(recovery_), HasSubstr("the owner third hears a master"));
}

TEST_F(ForgedOrdersTest, NoVoterIsGivenUpWhileNoOwnerReachesTheMaster) {
  for (size_t host = 0; host < Rig::kOwners; ++host) {
    rig_.set_latency(host, 1min);
  }
  rig_.pass(10s);

  EXPECT_THAT(why_it_ignores(recovery_), HasSubstr("no owner reaches"));
}

TEST_F(ForgedOrdersTest, NoResetIsObeyedWhileAnOwnerOfAnotherFleetIsOrphaned) {
  const protocol::Reset order{.generation = protocol::Generation{1},
                              .groups = {{GroupId{1}, {status_.id}}},
                              .seen = seen_,
                              .settings = status_.settings,
                              .masters = status_.masters};
  EXPECT_EQ(why_it_ignores(order), "");

  check_in({.fleet = protocol::FleetId{7}, .heard = {status_.id}, .is_orphaned = true});

  EXPECT_THAT(why_it_ignores(order), HasSubstr("third hears no master of its own fleet"));
}

}  // namespace
}  // namespace poolkv
