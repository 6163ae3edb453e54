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
    rig_.pass(2 * protocol::kSilentAfter);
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
  let_die(0);
  EXPECT_FALSE(removes(0));
  EXPECT_TRUE(removes(0, /*is_forced=*/true));
}

TEST_F(LastCopies, OutlastForceWhileTheirOwnerCouldSaveThem) {
  let_die(1);
  EXPECT_FALSE(removes(0, /*is_forced=*/true));
}

TEST_F(LastCopies, AreThoseWhoseOtherHolderHasJustDied) {
  rig_.end(1);
  EXPECT_FALSE(removes(0));
}

TEST_F(LastCopies, AreThoseWhoseOtherHolderStopsAfterTheCount) {
  order(protocol::Action::kRemoveOwner, 0);
  rig_.pass(100ms);
  rig_.owner(1).leave();
  rig_.pass(3s);
  EXPECT_FALSE(is_removed(0));
}

TEST_F(LastCopies, AreThoseWhoseOtherHolderCannotWriteItsDisk) {
  rig_.drive(1).set_failing(true);
  ASSERT_TRUE(rig_.put_and_get({7, 7}));
  rig_.pass(protocol::kRenewalInterval);
  EXPECT_FALSE(removes(0));
}

TEST_F(LastCopies, KeepOutAnotherOwnerUnderTheNameOfOneThatRuns) {
  const LinkId link{99};
  const protocol::RunSecret secret{9, 9};
  protocol::Register request{member(0).identity, member(0).incarnation, member(0).pool->last_id};
  request.identity.nonce = protocol::nonce_of("0", secret);
  const auto send = [&](const protocol::ToMaster& message) {
    ASSERT_TRUE(rig_.frontend().on_batch(link, encode(message), rig_.now()));
    rig_.pass(2 * protocol::kSilentAfter);
  };
  let_die(1);
  rig_.frontend().on_link_up(link, protocol::Party::kOwner, "0", kNewestFormat);
  send(protocol::Hello{secret});
  send(protocol::CheckIn{.fleet = rig_.master().status(rig_.now()).fleet});
  send(request);
  ASSERT_EQ(member(0).incarnation, request.replaces);

  rig_.end(0);
  send(request);
  EXPECT_NE(member(0).incarnation, request.replaces);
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

TEST(LastCopiesInMemory, LeaveOnAnothersWordOnlyOnceTheRootKnowsOfTheStop) {
  Rig rig;
  rig.pass(1s);
  rig.set_stalled(kRootGroup);
  rig.owner(1).leave();
  rig.pass(1s);
  ASSERT_FALSE(rig.owner(1).try_to_go(/*is_overdue=*/true, rig.now()));
  rig.set_stalled(std::nullopt);
  rig.pass(1s);
  EXPECT_TRUE(rig.owner(1).try_to_go(/*is_overdue=*/true, rig.now()));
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
