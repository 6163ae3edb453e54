#include "owner/core/metadata/quorum_reads.h"

#include <gtest/gtest.h>

#include "owner/core/peers/reader_cap.h"
#include "unit/cores/rig.h"

namespace poolkv::owner {
namespace {

using protocol::Absent;
using protocol::Abstains;
using protocol::Ending;
using protocol::Present;
using protocol::QuorumAnswer;
using protocol::Vote;

constexpr Digest kKey{1, 2};
constexpr GroupId kShard{1};
constexpr protocol::FleetId kFleet{7};
constexpr Duration kDelay = HedgePolicy::kLeastDelay;
constexpr int kBurst = QuorumReads::kBudget.burst;

std::vector<MasterId> masters(std::initializer_list<uint32_t> ids) {
  std::vector<MasterId> all;
  for (const uint32_t id : ids) {
    all.push_back(MasterId{id});
  }
  return all;
}

Present value(uint64_t sequence, bool degraded = false) {
  return {.value = {kKey, {Incarnation{1}, sequence}}, .degraded = degraded};
}

// An owner with links to masters 1 to 7. The first five vote, and master 1 leads in term 2.
class QuorumReadsTest : public testing::Test {
 protected:
  QuorumReadsTest() {
    for (uint64_t link = 1; link <= 7; ++link) {
      link_up(LinkId{link});
    }
    EXPECT_TRUE(links_.fleet_selector().choose(state_.now));
    links_.on_leading(LinkId{1}, {kShard, Term{2}});
    links_.on_renewed(kShard, {state_.now});
  }

  void link_up(LinkId link) {
    links_.on_link_up(link, {"m", "address"}, kNewestFormat);
    links_.on_check_in_reply(
        link, {kFleet, link == LinkId{1}, kFleet, LogIndex{1}, {{.address = "address"}}});
  }

  // Returns the masters that are asked meanwhile, as digits.
  std::string pass(Duration span) {
    state_.now += span;
    reads_.poll();
    links_.flush();
    std::ranges::sort(asked_);
    return std::exchange(asked_, {});
  }

  void answer(uint32_t master, Vote vote, std::vector<MasterId> voters = masters({1, 2, 3, 4, 5}),
              Term term = Term{2}, uint64_t runs = 0) {
    reads_.on_answer(LinkId{master}, {id_, MasterId{master}, term, std::move(voters), runs, vote});
  }

  void start_round() {
    reads_.watch(kKey);
    pass(kDelay);
  }

  // For so many new keys, none of which is answered. Returns how many went to a quorum.
  size_t rounds_for(uint64_t keys, Duration span = kDelay) {
    for (uint64_t key = 0; key < keys; ++key) {
      reads_.watch({2, key});
    }
    keys_asked_of_2_ = 0;
    pass(span);
    for (uint64_t key = 0; key < keys; ++key) {
      reads_.unwatch({2, key});
    }
    return keys_asked_of_2_;
  }

  template <class Kind>
  bool is_decided() const {
    return verdict_ && std::holds_alternative<Kind>(*verdict_);
  }

  void transmit(LinkId link, ByteSpan batch) {
    EXPECT_TRUE(decode_each<protocol::ToMaster>(batch, [&](const protocol::ToMaster& message) {
      if (const auto* lookup = std::get_if<protocol::QuorumLookup>(&message)) {
        asked_ += std::to_string(raw(link));
        keys_asked_of_2_ += link == LinkId{2} ? 1 + lookup->more_keys->size() : 0;
        id_ = lookup->id;
      }
    }));
  }

  LocalState state_{.now = Time{1s}, .self = Incarnation{1}, .settings = {.shards = 1}};
  MasterLinks links_{state_,
                     owner::FleetSelector({"address"}),
                     {.transmit = [this](LinkId link, ByteSpan batch) { transmit(link, batch); },
                      .show_lease = [](auto...) {},
                      .cut_off = [](GroupId) {},
                      .serving = [](GroupId) {}}};
  QuorumReads reads_{state_, links_,
                     [this](const Digest&, auto, const Vote& verdict) { verdict_ = verdict; }};
  std::string asked_;
  size_t keys_asked_of_2_ = 0;
  protocol::QuorumReadId id_{};
  std::optional<Vote> verdict_;
};

TEST_F(QuorumReadsTest, ALeaderThatAnswersInTimeIsTheOnlyOneAsked) {
  reads_.watch(kKey);
  EXPECT_EQ(pass(kDelay - 1us), "");
  reads_.unwatch(kKey);
  EXPECT_EQ(reads_.poll(), Time::max());
}

TEST_F(QuorumReadsTest, OnceALeaderIsOverdueItsKeysDoNotWaitUntilItReplies) {
  reads_.watch(kKey);
  EXPECT_EQ(pass(kDelay), "234567");
  reads_.watch({3, 4});
  EXPECT_EQ(pass(0s), "234567");
  reads_.on_leader_replied(kShard, state_.now - 100us);
  reads_.watch({5, 6});
  EXPECT_EQ(pass(0s), "");
}

TEST_F(QuorumReadsTest, AFailedLeadersChainIsAskedForWholeWhileTheVotersAreQuick) {
  const auto set_round_trips = [&](Duration round_trip) {
    for (int count = 0; count < 100; ++count) {
      for (uint64_t link = 2; link <= 7; ++link) {
        links_.hedge_policy().on_answer(LinkId{link}, state_.now - round_trip, state_.now);
      }
    }
  };
  links_.hedge_policy().on_overdue(LinkId{1}, state_.now);
  pass(HedgePolicy::kFailedAfter);
  set_round_trips(1ms);
  EXPECT_EQ(rounds_for(3 * kBurst, 0s), 3 * kBurst);
  set_round_trips(kDelay);
  EXPECT_EQ(rounds_for(3 * kBurst, kDelay), kBurst);  // So few messages await a frame.
}

TEST_F(QuorumReadsTest, WithoutALeaderTheVotersAreAskedAtOnce) {
  links_.on_link_down(LinkId{1});
  reads_.watch(kKey);
  EXPECT_EQ(pass(0s), "234567");
}

TEST_F(QuorumReadsTest, AShardsKeysShareAMessageAndAreEachDecidedByTheirOwnVotes) {
  state_.format = kNewestFormat;
  reads_.watch({3, 4});
  reads_.watch(kKey);
  EXPECT_EQ(pass(kDelay), "234567");
  const auto answer_both = [&](uint32_t master, Vote first, Vote second) {
    reads_.on_answer(LinkId{master}, {id_, MasterId{master}, Term{2}, masters({1, 2, 3, 4, 5}), 0,
                                      first, std::vector{second}});
  };
  answer(2, value(1));
  answer_both(3, value(1), Absent{});
  answer_both(4, value(1), Absent{});
  EXPECT_TRUE(is_decided<Present>() && reads_.is_watching());
  answer_both(5, value(2), Absent{});
  EXPECT_TRUE(is_decided<Absent>() && !reads_.is_watching());
}

TEST_F(QuorumReadsTest, AMajorityMustAgreeOnTheValue) {
  start_round();
  answer(2, value(1));
  answer(3, value(2, /*degraded=*/true));
  answer(4, Abstains{});
  answer(5, value(2));
  EXPECT_FALSE(verdict_);
  EXPECT_EQ(pass(10ms), "12345") << "those that have answered, and the leader, are asked again";
  answer(5, value(2));
  EXPECT_FALSE(verdict_) << "no master counts twice";
  answer(4, value(2));
  ASSERT_TRUE(is_decided<Present>());
  EXPECT_EQ(std::get<Present>(*verdict_).value.id.sequence, 2);
  EXPECT_TRUE(std::get<Present>(*verdict_).degraded);
}

TEST_F(QuorumReadsTest, AVoterThatHasMissedARepairDoesNotNameTheHolders) {
  Present stale = value(1, /*degraded=*/true);
  stale.holders = {Incarnation{1}, Incarnation{2}};
  Present repaired = value(1);
  repaired.holders = {Incarnation{1}, Incarnation{3}};
  start_round();
  answer(2, stale);
  answer(3, repaired);
  answer(4, repaired);
  EXPECT_FALSE(verdict_);
  answer(5, repaired);
  ASSERT_TRUE(is_decided<Present>());
  EXPECT_EQ(std::get<Present>(*verdict_).holders, repaired.holders);
}

TEST_F(QuorumReadsTest, AKeyIsNotAbsentWhileOneOfTheMajorityHasItsTombstone) {
  start_round();
  answer(2, Absent{});
  answer(3, Ending{});
  answer(4, Absent{});
  EXPECT_TRUE(is_decided<Ending>());
}

TEST_F(QuorumReadsTest, VotersThatCannotAgreeAreWaitedForOnlyUntilTheLeaderHasFailed) {
  start_round();
  for (const uint32_t master : {2, 3, 4, 5}) {
    answer(master, Abstains{});
  }
  pass(40ms);
  EXPECT_FALSE(verdict_);
  EXPECT_FALSE(links_.is_prompt(kShard));
  pass(10ms);
  EXPECT_TRUE(is_decided<Ending>());
}

TEST_F(QuorumReadsTest, OnlyVotersOfOneMembershipCount) {
  start_round();
  answer(2, Absent{});
  answer(3, Absent{});
  answer(4, Absent{}, masters({1, 2, 3, 4, 5, 6}));
  answer(6, Absent{});
  EXPECT_FALSE(verdict_);
  answer(5, Absent{});
  EXPECT_TRUE(is_decided<Absent>());
}

TEST_F(QuorumReadsTest, OnlyVotersOfOneMembershipSettleADisagreement) {
  start_round();
  answer(4, Absent{}, masters({1, 2, 3, 4, 5, 6}));
  answer(2, Absent{});
  answer(3, Absent{});
  answer(5, value(1));
  EXPECT_FALSE(verdict_);
}

TEST_F(QuorumReadsTest, AMasterThatOthersKnowToBeReplacedDoesNotCount) {
  start_round();
  answer(2, Absent{});
  answer(3, Absent{});
  answer(4, Absent{}, masters({1, 2, 3, 4, 5}), Term{2}, /*runs=*/1);
  EXPECT_FALSE(verdict_);
}

TEST_F(QuorumReadsTest, AnswersFromBeforeAKnownTermDoNotCount) {
  start_round();
  answer(2, value(1));
  answer(3, value(1));
  answer(6, Abstains{}, {}, Term{1000});
  answer(4, value(1));
  EXPECT_FALSE(verdict_);
}

TEST_F(QuorumReadsTest, MastersThatAreKnownNotToVoteAreAskedOnlyIfTheVotersAreGone) {
  start_round();
  answer(6, Abstains{}, {});
  answer(7, Abstains{}, {});
  answer(2, Absent{});
  reads_.unwatch(kKey);
  reads_.watch(kKey);
  EXPECT_EQ(pass(kDelay), "2345");
  EXPECT_EQ(pass(10ms), "1");
  EXPECT_EQ(pass(10ms), "67");
  EXPECT_EQ(pass(200ms), "") << "nothing piles up at a master that does not answer";
}

TEST_F(QuorumReadsTest, AfterABurstOnlyOneLateLookupInAHundredGoesToAQuorum) {
  EXPECT_EQ(rounds_for(5000), kBurst / 5);
  EXPECT_EQ(rounds_for(5000), 50);
}

TEST_F(QuorumReadsTest, ASmallFleetsOwnersHaveALargerBurst) {
  reads_.set_fleet_size(8);
  EXPECT_EQ(rounds_for(5000), kBurst);
  reads_.set_fleet_size(600);
  EXPECT_EQ(rounds_for(99), 0) << "what is spent stays spent";
}

TEST_F(QuorumReadsTest, ReadsThatShareALookupFillTheBudgetOnce) {
  rounds_for(5000);
  for (int read = 0; read < 5000; ++read) {
    reads_.watch(kKey);
  }
  EXPECT_EQ(rounds_for(10, 0s), 0);
}

TEST_F(QuorumReadsTest, MostOfTheBudgetIsKeptForALeaderThatHasFailed) {
  rounds_for(5000);
  for (uint64_t key = 0; key < 99; ++key) {
    reads_.watch({3, key});
  }
  EXPECT_EQ(pass(HedgePolicy::kFailedAfter - 1ms), "");
  keys_asked_of_2_ = 0;
  pass(1ms);
  EXPECT_EQ(keys_asked_of_2_, 99);
  EXPECT_EQ(rounds_for(5000, 0s), kBurst * 4 / 5 - 99 + 50);
}

TEST_F(QuorumReadsTest, ALeaseThatHasLapsedIsNoReasonToExceedTheBudget) {
  links_.on_lapsed(kShard);
  EXPECT_EQ(rounds_for(10, 0s), 0) << "a renewal takes only a round trip";
  EXPECT_EQ(rounds_for(5000, HedgePolicy::kFailedAfter), kBurst);
}

TEST_F(QuorumReadsTest, TheKeysOfALeaderWhoseLinkIsDownCostNothing) {
  links_.on_link_down(LinkId{1});
  EXPECT_EQ(rounds_for(5000, 0s), 5000);
  links_.on_leading(LinkId{3}, {kShard, Term{3}});
  EXPECT_EQ(rounds_for(5000), kBurst / 5);
}

TEST_F(QuorumReadsTest, VotersAreNotAskedAgainOnceTheBudgetIsSpent) {
  start_round();
  answer(2, Abstains{});
  rounds_for(5000, 0s);
  EXPECT_EQ(pass(2 * kDelay), "");
}

TEST_F(QuorumReadsTest, AVoterThatComesBackIsAskedEvenIfNoLookupFillsTheBudget) {
  links_.on_lapsed(kShard);
  ASSERT_EQ(rounds_for(5000, HedgePolicy::kFailedAfter), kBurst);
  for (const uint64_t link : {1, 4, 5}) {
    links_.on_link_down(LinkId{link});
  }
  reads_.watch(kKey);
  ASSERT_EQ(pass(0s), "2367");

  link_up(LinkId{8});
  EXPECT_EQ(pass(1s), "8");
}

TEST_F(QuorumReadsTest, AQuietOwnerGetsItsBudgetBackWithTimeButNoMore) {
  links_.on_lapsed(kShard);
  ASSERT_EQ(rounds_for(5000, HedgePolicy::kFailedAfter), kBurst);
  EXPECT_EQ(rounds_for(99, 2s), 20);
  EXPECT_EQ(rounds_for(5000, 1h), kBurst);
}

TEST_F(QuorumReadsTest, AMasterThatIsFarBehindTheOthersGetsFewerFrames) {
  links_.hedge_policy().on_answer(LinkId{2}, state_.now - 300ms, state_.now);
  links_.hedge_policy().on_answer(LinkId{3}, state_.now - 1ms, state_.now);
  for (const char* asked : {"23", "3", "3"}) {
    links_.send_to(LinkId{2}, protocol::QuorumLookup{});
    links_.send_to(LinkId{3}, protocol::QuorumLookup{});
    EXPECT_EQ(pass(10ms), asked);
  }
  EXPECT_EQ(pass(links_.flush() - state_.now), "22");
}

TEST_F(QuorumReadsTest, FramesAreGatheredOnlyWhileTheMastersAreSlow) {
  const auto send = [&] {
    links_.send_to(LinkId{2}, protocol::QuorumLookup{});
    return pass(1ms);
  };
  reads_.on_leader_replied(kShard, state_.now - 6ms);
  EXPECT_EQ(send(), "2");
  EXPECT_EQ(send(), "");
  EXPECT_EQ(links_.flush(), state_.now + 2ms);
  EXPECT_EQ(send(), "");
  EXPECT_EQ(send(), "222");
  for (int message = 0; message < 31; ++message) {
    links_.send_to(LinkId{2}, protocol::QuorumLookup{});
  }
  EXPECT_EQ(send().size(), 32) << "a full frame does not wait";
  for (int renewal = 0; renewal < 10; ++renewal) {
    links_.on_renewed(kShard, {state_.now - 100us});
  }
  EXPECT_EQ(send(), "2");
}

TEST(FreshQuorumTest, AVerdictAnswersNoGetThatBeganAfterItsRound) {
  Rig rig;
  rig.set_latency(0, 10s);
  const auto get = [&](protocol::RequestId id) {
    rig.request(
        protocol::Read{.id = id, .deadline = rig.now() + 5s, .budget_bytes = kMiB, .keys = {kKey}});
  };
  get(protocol::RequestId{1});
  rig.pass(100ms);
  get(protocol::RequestId{2});
  rig.pass(1ms);

  const protocol::FromMaster answer =
      QuorumAnswer{{}, MasterId{1}, Term{9}, masters({1}), 0, Absent{}};
  ASSERT_TRUE(rig.owner(0).on_master_batch(LinkId{1}, encode(answer), rig.now()));
  rig.pass(1ms);

  ASSERT_TRUE(rig.reply());
  EXPECT_EQ(raw(std::get<protocol::ReadDone>(*rig.reply()).id), 1U);
}

TEST(HedgePolicyTest, ItIsJudgedByMostMastersAndNotByTheSlowOnes) {
  HedgePolicy hedge_policy;
  for (uint64_t link = 1; link <= 5; ++link) {
    hedge_policy.on_answer(LinkId{link}, Time{}, Time{link <= 2 ? 500ms : 20ms});
  }
  EXPECT_EQ(hedge_policy.delay(LinkId{1}, Time{1s}), 80ms);
}

TEST(HedgePolicyTest, AMasterThatAnswersInBurstsGetsNoFreshStartFromEach) {
  HedgePolicy hedge_policy;
  const LinkId master{1};
  const auto silence_at = [&](Time now) {
    hedge_policy.on_overdue(master, now);
    return now - hedge_policy.overdue_since(master).value();
  };
  EXPECT_EQ(silence_at(Time{1s}), 0s);
  hedge_policy.on_sign_of_life(master, Time{1090ms});
  EXPECT_LT(hedge_policy.delay(master, Time{1095ms}), kDelay);
  EXPECT_EQ(silence_at(Time{1100ms}), HedgePolicy::kFailedAfter);
  hedge_policy.on_sign_of_life(master, Time{1101ms});
  EXPECT_EQ(silence_at(Time{2s}), 0s);
}

TEST(ReaderCapTest, AValueHasOnlyAFewReadersInEachWindow) {
  ReaderCap cap;
  const Time now{1s};
  const WriteId hot{Incarnation{1}, 1};
  for (uint32_t reader = 1; reader <= ReaderCap::kMostReaders; ++reader) {
    EXPECT_TRUE(cap.admits(hot, Incarnation{reader}, now));
  }
  EXPECT_FALSE(cap.admits(hot, Incarnation{9}, now));
  EXPECT_TRUE(cap.admits(hot, Incarnation{1}, now)) << "its next piece";
  EXPECT_TRUE(cap.admits({Incarnation{1}, 2}, Incarnation{9}, now));
  EXPECT_TRUE(cap.admits(hot, Incarnation{9}, now + ReaderCap::kWindow));
}

}  // namespace
}  // namespace poolkv::owner
