#include <gtest/gtest.h>

#include "pool/annex.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::NamespaceId;
using protocol::NamespaceOutcome;

class ClearsTest : public testing::Test {
 protected:
  // Many times what an owner ends in one step. Their keys are all of one shard.
  static constexpr uint64_t kValues = 800;

  NamespaceId open(const std::string& name) {
    const auto done = std::get<protocol::NamespaceDone>(
        rig_.call(0, protocol::OpenNamespace{{}, rig_.now() + 5s, name}).value());
    EXPECT_EQ(done.outcome, NamespaceOutcome::kDone);
    return done.space;
  }
  void pin_values() {
    for (uint64_t number = 1; number <= kValues; ++number) {
      protocol::Commit request = rig_.reserve({number, number}).value();
      request.pin = number % 2 == 0;
      ASSERT_EQ(std::get<protocol::WriteDone>(rig_.call(0, request).value()).outcomes.at(0),
                protocol::WriteOutcome::kApplied);
    }
  }
  void clear_until_the_owner_hears() {
    rig_.request(protocol::Clear{{}, rig_.now() + 5s});
    pass_until([&] { return copies().has_cleared(); });
    ASSERT_GT(copies().size(), kValues / 2);
  }
  NamespaceOutcome outcome() {
    pass_until([&] { return rig_.reply().has_value(); });
    return std::get<protocol::NamespaceDone>(rig_.reply().value()).outcome;
  }
  protocol::WriteOutcome pin_if_absent(const Digest& key) {
    protocol::Commit request = rig_.reserve(key).value();
    request.pin = request.if_absent = true;
    return std::get<protocol::WriteDone>(rig_.call(0, request).value()).outcomes.at(0);
  }
  template <class Condition>
  void pass_until(Condition condition) {
    for (const Time end = rig_.now() + 10s; !condition(); rig_.pass(1ms)) {
      ASSERT_LT(rig_.now(), end);
    }
  }
  const owner::Copies& copies() { return rig_.owner(0).copies(); }

  Rig rig_;
};

TEST_F(ClearsTest, NothingIsServedWhileTheCopiesAreStillThere) {
  const NamespaceId id = open("tenant");
  pin_values();
  clear_until_the_owner_hears();
  EXPECT_TRUE(rig_.suspends_hits(0, id));
  EXPECT_FALSE(rig_.suspends_hits(0, protocol::kDefaultNamespace));
  const auto is_granted = [&](const owner::Copy& copy) { return copies().has_current_grant(copy); };
  EXPECT_EQ(std::ranges::count_if(copies().by_slot(), is_granted), 1) << "the rig's own value";

  EXPECT_EQ(outcome(), NamespaceOutcome::kDone);
  pass_until([&] { return !rig_.suspends_hits(0, id); });
  EXPECT_EQ(copies().size(), 1);
}

TEST_F(ClearsTest, TheDefaultNamespaceIsUnpublishedAtOnceForTheLastReleasesWorkers) {
  pin_values();
  clear_until_the_owner_hears();
  EXPECT_TRUE(std::ranges::none_of(copies().by_slot(), &owner::Copy::published));
}

TEST_F(ClearsTest, ClearedRoomIsGivenAtOnceAndBeforeAnyOther) {
  open("tenant");
  pin_values();
  clear_until_the_owner_hears();
  const size_t before = copies().size();
  const std::vector<uint32_t> sizes(300, 4 * kKiB);
  ASSERT_GT((before + sizes.size()) * 4 * kKiB, Rig::kPoolBytes);
  const auto reply = rig_.call(0, protocol::Reserve{{}, rig_.now() + 5s, sizes});
  for (const protocol::Reservation& room :
       std::get<protocol::Reserved>(reply.value()).reservations) {
    EXPECT_EQ(room.outcome, protocol::WriteOutcome::kApplied);
  }
  EXPECT_LE(copies().size(), before);
  EXPECT_EQ(rig_.owner(0).report(rig_.now()).evictions, 0);
}

TEST_F(ClearsTest, AnOwnerThatCannotHearHoldsItUpForOneLease) {
  open("tenant");
  rig_.set_latency(1, 1h);
  const Time began = rig_.now();
  rig_.request(protocol::Clear{{}, began + 5s});
  EXPECT_EQ(outcome(), NamespaceOutcome::kDone);
  EXPECT_FALSE(rig_.owner(1).links().has_lease(GroupId{1}, rig_.now()));
  EXPECT_LT(rig_.now() - began, protocol::kServingLease * 3 / 2);
}

TEST_F(ClearsTest, WithoutASureRootItIsRefusedAndNeverHappens) {
  rig_.set_sure(false);
  rig_.request(protocol::Clear{{}, rig_.now() + 300ms});
  EXPECT_EQ(outcome(), NamespaceOutcome::kNoQuorum);
  rig_.set_sure(true);
  rig_.pass(2s);
  EXPECT_EQ(copies().size(), 1);
}

TEST_F(ClearsTest, AWorkerOfARemovedNamespaceGoesOnUnderAnotherId) {
  const NamespaceId told = open("tenant");
  rig_.give({protocol::Action::kRemoveNamespace, "tenant"});
  rig_.owner(1).on_request(WorkerId{9}, protocol::OpenNamespace{{}, rig_.now() + 5s, "next"},
                           rig_.now());
  rig_.pass(1s);
  pin_values();
  const owner::Copy& last = copies().by_slot().back();
  ASSERT_NE(protocol::namespace_of(last.generation.value()), told);
  clear_until_the_owner_hears();
  EXPECT_TRUE(rig_.suspends_hits(0, told));
}

TEST_F(ClearsTest, ANameThatComesBackUnderAnotherIdHasNoHitsOnItsRemovedValues) {
  const NamespaceId removed = open("tenant");
  pin_values();
  rig_.give({protocol::Action::kRemoveNamespace, "tenant"});
  pass_until([&] { return copies().has_cleared(); });
  for (const NamespaceId id : {removed, successor(removed)}) {
    EXPECT_TRUE(rig_.suspends_hits(0, id));
  }
}

TEST(ClearedIds, AHitIsJudgedByItsEntry) {
  constexpr NamespaceId kCleared{700};
  constexpr NamespaceId kOther{3};
  pool::Annex annex;
  annex.show_cleared(pool::ClearedIds().set(raw(kCleared)));
  EXPECT_TRUE(annex.may_be_cleared(kCleared, kOther));
  EXPECT_FALSE(annex.may_be_cleared(kOther, kCleared));
  annex.show_cleared({});
  EXPECT_FALSE(annex.may_be_cleared(kCleared, kCleared));
}

TEST_F(ClearsTest, AShardRefusesANamespacesPutsUntilItHasHeardOfTheUpgrade) {
  const Digest key{1, 1};
  open("tenant");
  rig_.set_in_doubt(true);  // So no roster reaches the shard.
  auto& shard = static_cast<master::Shard&>(rig_.machine(shard_of(key, 2)));
  master::Roster roster = shard.state().roster();
  roster.newest = successor(roster.newest);
  roster.format = Format::k10;
  shard.follow();
  shard.apply(LogIndex{1000}, encode(master::ShardCommand(roster), Format::k10), rig_.now());
  shard.lead(Term{3}, rig_.now());
  rig_.pass(500ms);
  const Time began = rig_.now();
  EXPECT_EQ(pin_if_absent(key), protocol::WriteOutcome::kTimedOut);
  EXPECT_LT(rig_.now() - began, 1s);

  rig_.set_in_doubt(false);
  open("next");
  EXPECT_EQ(pin_if_absent(key), protocol::WriteOutcome::kApplied);
}

TEST_F(ClearsTest, AFullQuotaIsNotBlamedForAPinWhoseCopiesAreInDoubt) {
  rig_.give({.action = protocol::Action::kSetQuotas,
             .quota_change = protocol::QuotaChange{.sets_pin_quota = true, .pin_quota = 4 * kKiB}});
  rig_.pass(1s);
  EXPECT_EQ(pin_if_absent({1, 1}), protocol::WriteOutcome::kApplied);
  EXPECT_EQ(pin_if_absent({2, 2}), protocol::WriteOutcome::kOverPinQuota);
  EXPECT_EQ(pin_if_absent({1, 1}), protocol::WriteOutcome::kAlreadyThere);
  rig_.pass(1min);
  rig_.fail_checks(1, SIZE_MAX);
  EXPECT_EQ(pin_if_absent({1, 1}), protocol::WriteOutcome::kUnverified);
}

}  // namespace
}  // namespace poolkv
