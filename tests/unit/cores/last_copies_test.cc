// The root gives up no last copy of a value, short of force.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

// Each value has two holders, of which the first owner is one.
class LastCopies : public testing::Test {
 protected:
  explicit LastCopies(size_t owners = 2) : rig_(owners, 2s, false, 4 * Rig::kPoolBytes) {
    rig_.pass(3s);  // Until the root has heard that the disks are in use.
  }

  protocol::Member member(size_t host) {
    return rig_.master().status(rig_.now()).owners.at(host).member;
  }
  bool is_removed(size_t host) { return member(host).state == protocol::OwnerState::kRemoved; }

  void order(protocol::Action action, size_t host, bool is_forced = false) {
    rig_.give({.action = action,
               .name = member(host).identity.name,
               .nonce = ++nonce_,
               .is_forced = is_forced});
  }
  bool removes(size_t host, bool is_forced = false) {
    order(protocol::Action::kRemoveOwner, host, is_forced);
    rig_.pass(500ms);
    return is_removed(host);
  }
  void let_die(size_t host) {
    rig_.end(host);
    rig_.pass(2 * protocol::kSilentAfter);
  }

  Rig rig_;
  uint64_t nonce_ = 0;
};

TEST_F(LastCopies, AreRemovedOnlyByForce) {
  EXPECT_TRUE(removes(1));
  EXPECT_FALSE(removes(0));
  EXPECT_TRUE(removes(0, /*is_forced=*/true));
}

TEST_F(LastCopies, AreThoseWhoseOtherHolderIsSilent) {
  let_die(1);
  EXPECT_FALSE(removes(0));
  EXPECT_TRUE(removes(1));
}

TEST_F(LastCopies, AreLeftByTheFirstOfTwoRemovals) {
  order(protocol::Action::kRemoveOwner, 0);
  EXPECT_FALSE(removes(1));
  EXPECT_TRUE(is_removed(0));
}

TEST_F(LastCopies, AreAssumedWhileNoShardCanCount) {
  rig_.set_sure(false);
  order(protocol::Action::kRemoveOwner, 1);
  rig_.pass(11s);
  rig_.set_sure(true);
  rig_.pass(3s);
  EXPECT_FALSE(is_removed(1));
  EXPECT_TRUE(removes(1));
}

TEST_F(LastCopies, KeepOutAFreshSuccessor) {
  let_die(1);
  const Incarnation predecessor = member(0).incarnation;
  rig_.drive(0).set_fresh(true);
  rig_.restart(0);
  EXPECT_EQ(member(0).incarnation, predecessor);

  rig_.drive(0).set_fresh(false);
  rig_.restart(0);
  EXPECT_NE(member(0).incarnation, predecessor);
}

class LastDurableCopies : public LastCopies {
 protected:
  LastDurableCopies() : LastCopies(4) {}
};

TEST_F(LastDurableCopies, MayBeAFormerHolders) {
  std::vector<size_t> holders;
  for (size_t host = 0; host < 4; ++host) {
    if (rig_.drive(host).rows().empty()) {
      rig_.drive(host).set_holding_syncs(true);
    } else {
      holders.push_back(host);
    }
  }
  ASSERT_EQ(holders.size(), 2);
  for (const size_t host : holders) {
    order(protocol::Action::kDrainOwner, host);
  }
  rig_.pass(1s);
  EXPECT_FALSE(removes(holders[0]));

  for (size_t host = 0; host < 4; ++host) {
    rig_.drive(host).set_holding_syncs(false);
  }
  rig_.pass(3s);
  EXPECT_TRUE(removes(holders[0]));
}

}  // namespace
}  // namespace poolkv
