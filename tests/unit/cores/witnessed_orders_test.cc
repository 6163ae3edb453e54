// Orders that masters on a backup could turn into wrong answers wait for the owners' witness
// records.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::Action;
using protocol::DiskState;

class WitnessedOrders : public testing::Test {
 protected:
  WitnessedOrders() { rig_.pass(3s); }

  protocol::MasterStatus status() { return rig_.master().status(rig_.now()); }

  // The first owner's disk hangs, so that it stays an heir.
  bool lets_heir_reclaim(bool is_forced = false) {
    rig_.give({.action = Action::kReclaimDisks, .nonce = ++nonce_, .is_forced = is_forced});
    rig_.pass(100ms);
    return status().owners.at(0).member.pool->may_reclaim_disk;
  }
  void restart_first_as_heir() {
    rig_.drive(0).set_hanging(true);
    rig_.restart(0);
    rig_.pass(1s);
    ASSERT_TRUE(is_reclaiming(status().owners.at(0).member));
  }

  Rig rig_{2, 2s, false, 4 * Rig::kPoolBytes};
  uint64_t nonce_ = 0;
};

TEST_F(WitnessedOrders, NoDiskIsReclaimedWithoutEveryOwnerOrForce) {
  rig_.end(1);
  restart_first_as_heir();
  EXPECT_FALSE(lets_heir_reclaim());
  EXPECT_TRUE(lets_heir_reclaim(/*is_forced=*/true));
}

TEST_F(WitnessedOrders, NoDiskIsReclaimedBeforeEveryRecordIsRead) {
  rig_.owner(1).set_state_dir(DiskState::kStalled, {});
  restart_first_as_heir();
  EXPECT_FALSE(lets_heir_reclaim());
  rig_.owner(1).set_state_dir(DiskState::kFailing, {});
  rig_.pass(protocol::kRenewalInterval);
  EXPECT_TRUE(lets_heir_reclaim());
}

TEST_F(WitnessedOrders, AClearIsAcknowledgedOnlyOnceSomeRecordHasIt) {
  rig_.owner(0).set_state_dir(DiskState::kFailing, {});
  rig_.owner(1).set_state_dir(DiskState::kWorking, status().version);
  rig_.give_and_listen({.action = Action::kClearNamespace, .nonce = 1});
  rig_.pass(3s);
  ASSERT_FALSE(rig_.order_result());

  rig_.owner(1).set_state_dir(DiskState::kWorking, status().version);
  rig_.pass(1s);
  ASSERT_TRUE(rig_.order_result());
  EXPECT_EQ(rig_.order_result()->error, "");
}

}  // namespace
}  // namespace poolkv
