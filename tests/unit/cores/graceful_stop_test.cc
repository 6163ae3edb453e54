// The rig has one value, which its first and oldest owner holds together with another.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

constexpr Duration kForEver = 1h;

class GracefulStops : public testing::Test {
 protected:
  explicit GracefulStops(size_t owners = Rig::kOwners) : rig_(owners) {}

  const owner::Copy* saved_copy(size_t host) {
    const auto& copies = rig_.owner(host).copies().by_slot();
    const auto found = std::ranges::find(copies, owner::Role::kSaved, &owner::Copy::role);
    return found != copies.end() && !found->ended ? &*found : nullptr;
  }

  void spoil(size_t host) {
    rig_.fail_checks(host, 1);
    rig_.call(host, protocol::Damaged{saved_copy(host)->slot});
    ASSERT_EQ(saved_copy(host), nullptr);
  }

  void stall_shard() { rig_.set_stalled(shard_of(saved_copy(0)->value.key, 2)); }

  // Even an owner that hears no shard is told that the root has committed its stop.
  void stop(size_t host) {
    rig_.owner(host).leave();
    rig_.pass(2 * protocol::kRenewalInterval);
    protocol::FleetUpdate update{.version = rig_.owner(host).fleet().version(),
                                 .format = kNewestFormat};
    for (const protocol::OwnerStatus& owner : rig_.master().status(rig_.now()).owners) {
      if (owner.member.identity.name == std::to_string(host)) {
        update.changed.push_back(owner.member);
      }
    }
    ASSERT_TRUE(rig_.owner(host).on_master_batch(LinkId{1}, encode(protocol::FromMaster(update)),
                                                 rig_.now()));
  }

  bool goes(size_t host, Duration later = {}) {
    return rig_.owner(host).try_to_go(true, rig_.now() + later);
  }

  // From the leader of that copy's shard, to the first owner.
  void tell(const owner::Copy& about, const auto& news) {
    const GroupId shard = shard_of(about.value.key, 2);
    const protocol::FromMaster reply = protocol::ShardReply{shard, about.grant, news};
    ASSERT_TRUE(rig_.owner(0).on_master_batch(LinkId{1}, encode(reply), rig_.now()));
  }

  Rig rig_;
};

TEST_F(GracefulStops, AnOwnerGoesOnlyOnceAnotherHolderHasAnswered) {
  rig_.owner(1).leave();
  EXPECT_FALSE(goes(1));
  rig_.pass(2 * protocol::kRenewalInterval);
  EXPECT_TRUE(goes(1));
}

TEST_F(GracefulStops, AnOldAnswerCountsForNothing) {
  stop(1);
  EXPECT_FALSE(goes(1, protocol::kSilentAfter));
}

TEST_F(GracefulStops, AnOwnerThatAnswersForgetsTheAnswerThatItHad) {
  stop(1);
  stop(0);
  EXPECT_TRUE(goes(0));
  EXPECT_FALSE(goes(1));
}

TEST_F(GracefulStops, AnOwnerThatHasDecidedToGoAnswersNobody) {
  stop(1);
  ASSERT_TRUE(goes(1));
  stop(0);
  EXPECT_FALSE(goes(0));
}

TEST_F(GracefulStops, AHolderWhoseCopyIsBadDoesNotCount) {
  rig_.set_full(true);  // So the record goes on naming it.
  spoil(1);
  stop(0);
  EXPECT_FALSE(goes(0));
}

TEST_F(GracefulStops, AHolderCountsOnlyOnceItHasReadItsCopy) {
  rig_.owner(1).set_scrub_rate(0);
  rig_.pass(1s);
  rig_.set_full(true);
  rig_.fail_checks(1, 1);
  stop(0);
  EXPECT_FALSE(goes(0));
  EXPECT_EQ(saved_copy(1), nullptr);
  rig_.set_full(false);
  rig_.pass(2s);
  EXPECT_NE(saved_copy(1), nullptr);
  EXPECT_TRUE(goes(0));
}

TEST_F(GracefulStops, AHolderCountsOnlyOnACurrentRecord) {
  rig_.set_latency(0, kForEver);
  rig_.pass(2 * protocol::kServingLease);
  stop(0);
  EXPECT_FALSE(goes(0));
  rig_.set_latency(0, 0s);
  rig_.pass(2s);
  EXPECT_TRUE(goes(0));
}

TEST_F(GracefulStops, ALeaseFromBeforeTheStopMakesNoRecordCurrent) {
  rig_.set_latency(0, kForEver);
  stop(0);
  ASSERT_TRUE(rig_.owner(0).links().unleased_shards(rig_.now()).empty());
  EXPECT_FALSE(goes(0));
}

TEST_F(GracefulStops, AHolderWhoseCopyGoesBadAfterItsAnswerCountsNoLonger) {
  stall_shard();
  stop(0);
  ASSERT_EQ(rig_.owner(0).graceful_stop().last_copies(), 0);
  spoil(1);
  rig_.pass(2 * protocol::kRenewalInterval);
  EXPECT_FALSE(goes(0));
}

TEST_F(GracefulStops, AHolderWhoseCopyMovesAfterItsAnswerCountsNoLonger) {
  stall_shard();
  stop(1);
  ASSERT_EQ(rig_.owner(1).graceful_stop().last_copies(), 0);
  const owner::Copy& copy = *saved_copy(0);
  tell(copy, protocol::Released{copy.value.key, copy.value.id});
  rig_.pass(2 * protocol::kRenewalInterval);
  EXPECT_FALSE(goes(1));
}

TEST_F(GracefulStops, AHolderIsAskedForMoreValuesThanOneNoteNames) {
  for (uint64_t key = 1; key <= 2 * protocol::kMostValuesInNote; ++key) {
    ASSERT_TRUE(rig_.put_and_get({key, key}));
  }
  stop(0);
  EXPECT_TRUE(goes(0));
}

TEST_F(GracefulStops, AReservationThatIsNeverCommittedKeepsNoOwner) {
  ASSERT_TRUE(rig_.reserve({1, 1}));
  stop(0);
  EXPECT_TRUE(goes(0));
}

TEST_F(GracefulStops, AnOwnerStaysUntilItsOwnPutIsDecided) {
  rig_.set_latency(0, kForEver);
  rig_.start_put({1, 1});
  stop(0);
  EXPECT_FALSE(goes(0));
  rig_.set_latency(0, 0s);
  rig_.pass(1s);
  EXPECT_TRUE(goes(0));
}

TEST_F(GracefulStops, AWriterThatHasNotHeardOfItsPutsEndConfirmsItsCopy) {
  rig_.set_latency(0, kForEver);
  rig_.start_put({1, 1});
  stop(1);
  EXPECT_TRUE(goes(1));
}

TEST_F(GracefulStops, AnOwnPutThatIsGivenUpBeforeItIsSentKeepsNoOwner) {
  // Without a lease, the saved value would keep it.
  rig_.call(0, protocol::Erase{.deadline = rig_.now() + 5s, .keys = {{}}});
  rig_.set_latency(0, kForEver);
  protocol::Commit commit = rig_.reserve({1, 1}).value();
  rig_.pass(2 * protocol::kServingLease);
  commit.deadline = rig_.now() + 100ms;
  rig_.commit(commit);
  stop(0);
  EXPECT_TRUE(goes(0));
}

// It has missed that its copy was moved away, and hears of that only after the order to repair.
TEST_F(GracefulStops, AnOwnerStaysWhileItsRepairIsUndecidedWhateverElseItHearsOfTheValue) {
  const owner::Copy& copy = *saved_copy(0);
  const protocol::Record record{copy.value, {rig_.owner(1).report(rig_.now()).incarnation}};
  rig_.set_full(true);
  tell(copy, protocol::Repair{record, record.holders[0]});
  rig_.pass(100ms);
  tell(copy, protocol::Found{record});
  stop(0);
  EXPECT_FALSE(goes(0));
  rig_.set_full(false);
  rig_.pass(1s);
  EXPECT_TRUE(goes(0));
}

TEST_F(GracefulStops, AnOwnerThatIsToldToStopInTheMiddleOfARepairAdoptsNothing) {
  const owner::Copy& copy = *saved_copy(0);
  stall_shard();
  tell(copy, protocol::Repair{{copy.value, copy.holders}, copy.holders[1]});
  rig_.owner(0).poll(rig_.now());
  stop(0);
  EXPECT_TRUE(goes(0));
}

// The first owner never hears that the other copy has moved from its partner to the third owner.
class GracefulStopsAfterAMove : public GracefulStops {
 protected:
  GracefulStopsAfterAMove() : GracefulStops(3) {}

  void move_copy() {
    rig_.set_latency(0, kForEver);
    stop(partner_);
    rig_.pass(1s);
    ASSERT_NE(saved_copy(third_), nullptr);
  }

  // It is drawn by lot, and hears only with other traffic that its copy is saved.
  size_t find_partner() {
    rig_.pass(protocol::kRenewalInterval);
    return saved_copy(1) != nullptr ? 1 : 2;
  }

  const size_t partner_ = find_partner();
  const size_t third_ = 3 - partner_;
};

TEST_F(GracefulStopsAfterAMove, ACachedCopyTakesAHoldersPlaceOnlyOnceItHasBeenRead) {
  rig_.call(third_,
            protocol::Read{.deadline = rig_.now() + 5s, .budget_bytes = kMiB, .keys = {{}}});
  ASSERT_EQ(rig_.owner(third_).copies().size(), 1);
  rig_.owner(third_).set_scrub_rate(0);
  rig_.fail_checks(third_, 1);
  const uint64_t pulls = rig_.pulls();
  stop(partner_);
  rig_.pass(2s);
  EXPECT_NE(saved_copy(third_), nullptr);
  EXPECT_EQ(rig_.pulls(), pulls + 1);
}

TEST_F(GracefulStopsAfterAMove, AFormerHolderDoesNotCount) {
  move_copy();
  stop(0);
  EXPECT_FALSE(goes(0));
}

TEST_F(GracefulStopsAfterAMove, TheHoldersDoNotBothGoIfTheFormerHolderMissesTheNewsToo) {
  rig_.set_latency(partner_, kForEver);
  move_copy();
  ASSERT_NE(saved_copy(partner_), nullptr);
  stop(third_);
  const bool has_third_gone = goes(third_);
  stop(0);
  EXPECT_FALSE(has_third_gone && goes(0));
}

TEST_F(GracefulStopsAfterAMove, AnOlderOwnerThatCannotGoHoldsUpNoneWithWhichItSharesNothing) {
  rig_.set_latency(partner_, kForEver);
  stop(partner_);
  rig_.pass(1s);
  stop(third_);
  EXPECT_TRUE(goes(third_));
}

TEST_F(GracefulStopsAfterAMove, AnOwnerGoesOnceTheNewsHasCome) {
  move_copy();
  stop(0);
  rig_.set_latency(0, 0s);
  rig_.pass(2s);
  EXPECT_TRUE(goes(0));
}

TEST_F(GracefulStopsAfterAMove, AnOwnerAsksAgainThoughItsSlotsKeepGrowing) {
  move_copy();
  stop(0);
  rig_.set_latency(0, 0s);
  for (uint64_t key = 1; key <= 40; ++key) {
    ASSERT_TRUE(rig_.reserve({key, key}));
    rig_.pass(50ms);
  }
  EXPECT_TRUE(goes(0));
}

}  // namespace
}  // namespace poolkv
