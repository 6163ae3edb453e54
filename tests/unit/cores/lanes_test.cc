#include "protocol/timing.h"
#include "unit/cores/lanes_fixture.h"

namespace poolkv::master {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

TEST_F(LanesTest, LookupsAndRenewalsWaitForNoWriter) {
  commit(protocol::Put{.value = {{2, 2}, {kOwner, 2}}, .holders = {kOwner}});
  for (int renewal = 0; renewal < 25; ++renewal) {
    now_ += protocol::kRenewalInterval;
    renew();
    send(protocol::Lookup{kKey});
    ASSERT_THAT(heard(), ElementsAre(is<protocol::Renewed>(), is<protocol::Found>()));
  }
  run_writer();
  EXPECT_THAT(heard(), Not(Contains(is<protocol::Lapsed>())));
}

TEST_F(LanesTest, TheConsensusThreadLeavesEntriesToTheWriter) {
  commit(kDelete);
  Round round;
  shard_.poll(round, now_);
  shard_.tick();
  shard_.ask_for_report();
  const std::unique_ptr<consensus::Snapshot> snapshot = shard_.snapshot();
  EXPECT_EQ(shard_.first_unfinished(), last_);
  EXPECT_FALSE(snapshot->is_ready() || shard_.has_reported());

  run_writer();
  EXPECT_TRUE(snapshot->is_ready() && shard_.has_reported());
  EXPECT_EQ(shard_.report()->status.values, 0);
}

TEST_F(LanesTest, ANamedStripeIsLeftToTheWriter) {
  commit(kDelete);
  name_the_stripe();
  send(protocol::Lookup{kKey, /*wants_grant=*/true});
  EXPECT_THAT(heard(), IsEmpty());
  run_writer();
  EXPECT_THAT(heard(), Contains(is<protocol::Unsettled>()));
}

TEST_F(LanesTest, NoRenewalPassesAPostedRevocation) {
  commit(kDelete);
  shard_.finish_applying();
  renew();
  EXPECT_THAT(heard(),
              ElementsAre(is<protocol::Revoke>(), is<protocol::Hurry>(), is<protocol::Renewed>()));
}

TEST_F(LanesTest, ARevocationOutwaitsTheRenewalThatWentAheadOfIt) {
  commit(kDelete);
  name_the_stripe();
  apply_what_is_named();
  now_ += protocol::kServingLease * 3 / 4;
  renew();
  ASSERT_THAT(heard(), ElementsAre(is<protocol::Renewed>()));
  run_writer();

  now_ += protocol::kServingLease * 3 / 4;
  renew();
  run_writer();
  EXPECT_THAT(heard(), Not(Contains(is<protocol::Decided>())));
  now_ += protocol::kServingLease / 2;
  run_writer();
  EXPECT_THAT(heard(), Contains(is<protocol::Decided>()));
}

TEST_F(LanesTest, ALeaseThatTheWriterHasEndedIsNotRenewedByAnOldClock) {
  const Time read_before_a_stall = now_;
  now_ += 2 * protocol::kServingLease;
  run_writer();
  now_ = read_before_a_stall;
  renew();
  EXPECT_THAT(heard(), IsEmpty());
}

TEST_F(LanesTest, ALateRenewalKeepsItsEpochAndComesBehindWhatWasRevokedMeanwhile) {
  now_ += 2 * protocol::kServingLease;
  run_writer();
  commit(kDelete);
  run_writer();
  renew();
  run_writer();
  EXPECT_THAT(heard(), ElementsAre(is<protocol::Revoke>(), is<protocol::Decided>(),
                                   is<protocol::Renewed>()));
}

TEST_F(LanesTest, AnEpochEndsOnceItsOwnerHasLongBeenSilent) {
  now_ += 6 * protocol::kServingLease;
  run_writer();
  renew();
  run_writer();
  EXPECT_THAT(heard(), ElementsAre(is<protocol::Lapsed>(), is<protocol::Lapsed>()));
}

TEST_F(LanesTest, ANewLeaderSettlesNothingWhileAnOwnerKeepsItsEarlierLease) {
  shard_.follow();
  shard_.lead(successor(kTerm), now_);
  commit(kDelete);
  run_writer();
  for (const bool keeps : {true, true, false}) {
    now_ += protocol::kRenewalInterval;
    send(protocol::Renew{successor(kTerm), now_, {}, keeps});
    run_writer();
    EXPECT_THAT(heard(), Contains(is<protocol::Decided>()).Times(keeps ? 0 : 1));
  }
}

TEST_F(LanesTest, ALeaderThatIsUnsureRenewsOnlyAsFarAsItsLastSureMomentAllowed) {
  const Time last_sure = now_ + 100ms;
  rig_.set_sure_until(last_sure);
  Round round;
  shard_.poll(round, now_);
  now_ += 400ms;
  renew();
  send(protocol::Lookup{kKey});
  const std::vector<LaneReader::Answer> answers = heard();
  ASSERT_THAT(answers, ElementsAre(is<protocol::Renewed>()));
  EXPECT_EQ(std::get<protocol::Renewed>(answers[0]).sent, now_ - with_drift(now_ - last_sure));
}

TEST_F(LanesTest, NothingIsAnsweredOnceTheLeaderHasBeenToldToFollow) {
  shard_.follow();
  renew();
  send(protocol::Lookup{kKey});
  EXPECT_THAT(heard(), IsEmpty());
  run_writer();
  EXPECT_THAT(heard(), IsEmpty());
}

TEST_F(LanesTest, AWriterThatIsBehindCostsSavesAndThenReadsButNoLease) {
  commit(kDelete);
  name_the_stripe();
  now_ += 500ms;
  for (int forgotten = 0; forgotten < 40'000; ++forgotten) {
    send(protocol::Forget{});
  }
  send(protocol::Lookup{kKey});
  renew();
  const std::vector<LaneReader::Answer> answers = heard();
  ASSERT_THAT(answers, ElementsAre(is<protocol::Busy>(), is<protocol::Renewed>()));
  EXPECT_EQ(std::get<protocol::Renewed>(answers[1]).admitted_saves, 0);

  run_writer();
  heard();
  renew();
  EXPECT_EQ(std::get<protocol::Renewed>(heard().at(0)).admitted_saves, kAll);
}

TEST_F(LanesTest, ALaneIsBoundedThoughItsWriterNeverRuns) {
  for (int forgotten = 0; forgotten < 300'000; ++forgotten) {
    send(protocol::Forget{});
  }
  EXPECT_LT(shard_.lane(0).errands.size(), 150'000);
}

}  // namespace
}  // namespace poolkv::master
