// A mirror and its follower, with a leader that is worked by hand.
#include <gmock/gmock.h>

#include <thread>

#include "base/format_mark.h"
#include "owner/core/mirror/feed_follower.h"
#include "protocol/peer.h"
#include "protocol/timing.h"

namespace poolkv::owner {
namespace {

using protocol::Absent;
using protocol::Abstains;
using protocol::Changes;
using protocol::FeedStage;
using protocol::Vote;

class MirrorTest : public testing::Test {
 protected:
  static constexpr GroupId kShard{1};
  static constexpr Incarnation kSelf{1};
  static constexpr Incarnation kReader{2};
  static constexpr protocol::Holders kHolders{Incarnation{3}, Incarnation{4}};
  static constexpr Digest kKey{1, 1};
  static constexpr Digest kOther{2, 2};
  static constexpr protocol::FeedPosition kPosition{.through = LogIndex{40}};

  static protocol::Record record_of(const Digest& key, uint64_t sequence = 1) {
    return {{key, {kHolders[0], sequence}, 100, {5, 6}}, kHolders};
  }
  static Vote present(const protocol::Record& record = record_of(kKey)) {
    return protocol::Present{record.value, record.holders};
  }

  MirrorTest() {
    state_.now = Time{10s};
    state_.self = kSelf;
    state_.settings.shards = 2;
    state_.format = kNewestFormat;
    know(LogIndex{1}, {{kHolders[0], true}, {kHolders[1], true}});
    elect(Term{1});
    follower_.on_enlisted(kShard);
    renew();
  }

  void know(LogIndex roster, absl::flat_hash_map<Incarnation, bool> is_present) {
    follower_.on_roster(roster, KnownHolders{kHolders[1], std::move(is_present)});
  }

  // Over a new link, after the last has gone down.
  void elect(Term term) {
    links_.on_link_down(link_);
    link_ = successor(link_);
    links_.on_link_up(link_, {}, kNewestFormat);
    links_.on_leading(link_, {kShard, term});
  }

  void renew(LogIndex roster = LogIndex{1}) {
    links_.on_renewed(kShard, {.sent = state_.now, .roster = roster});
  }

  void feed(Changes changes) { follower_.on_changes(kShard, changes); }

  void load() {
    feed({.stage = FeedStage::kBegin, .listed = {record_of(kKey)}});
    feed({FeedStage::kWhole, LogIndex{7}, kPosition});
  }

  Vote vote_on(const Digest& key) {
    return mirror_.answer({.sender = kReader, .keys = {key}}, state_.now).votes.at(0);
  }

  // Of all that has been sent, and would be now.
  template <class Request>
  Request latest() {
    follower_.poll();
    links_.flush();
    const auto found = std::ranges::find_if(sent_.rbegin(), sent_.rend(), [](const auto& request) {
      return std::holds_alternative<Request>(request);
    });
    POOLKV_CHECK(found != sent_.rend());
    return std::get<Request>(*found);
  }

  bool declines(GroupId shard) {
    links_.renew_lease(shard);
    return *latest<protocol::Renew>().fill.declines_tables;
  }

  void keep_sent(ByteSpan batch) {
    EXPECT_TRUE(decode_each<protocol::ToMaster>(batch, kNewestFormat, [&](const auto& message) {
      if (const auto* request = std::get_if<protocol::ShardRequest>(&message)) {
        sent_.push_back(request->body);
      }
    }));
  }

  LocalState state_;
  LinkId link_{};
  std::vector<MasterLinks::Request> sent_;
  MasterLinks links_{state_,
                     FleetSelector({"m"}),
                     {.transmit = [this](LinkId, ByteSpan batch) { keep_sent(batch); },
                      .show_lease = [](GroupId, Epoch, Time) {},
                      .cut_off = [](GroupId) {},
                      .serving = [](GroupId) {}}};
  Mirror mirror_;
  FeedFollower follower_{state_, links_, mirror_};
};

TEST_F(MirrorTest, AnswersByPositionAndNamesTheLineupOfAMiss) {
  load();
  const Digest elsewhere{UINT64_MAX, 0};
  const auto answer = mirror_.answer({.keys = {kOther, elsewhere, kKey, kOther}}, state_.now);
  EXPECT_THAT(answer.votes, testing::ElementsAre(Absent{}, Abstains{}, present(), Absent{}));
  ASSERT_EQ(answer.tables.size(), 1);
  EXPECT_EQ(answer.tables[0].shard, kShard);
  EXPECT_EQ(answer.tables[0].lineup, LogIndex{7});
}

TEST_F(MirrorTest, AbstainsUntilItsTableIsWhole) {
  EXPECT_EQ(latest<protocol::Watch>().position, protocol::FeedPosition{});
  feed({.stage = FeedStage::kBegin});
  feed({.stage = FeedStage::kLoading, .listed = {record_of(kKey)}});
  EXPECT_EQ(vote_on(kKey), Vote{});
  EXPECT_EQ(vote_on(kOther), Vote{});
  EXPECT_EQ(latest<protocol::Confirm>().revocations, 2);
  feed({.stage = FeedStage::kWhole});
  EXPECT_EQ(vote_on(kKey), present());
}

TEST_F(MirrorTest, AbstainsOnceItsLeaseHasRunOut) {
  load();
  state_.now += protocol::kServingLease - 1ns;
  EXPECT_EQ(vote_on(kKey), present());
  state_.now += 1ns;
  EXPECT_EQ(vote_on(kKey), Vote{});
  EXPECT_EQ(vote_on(kOther), Vote{});
  renew();
  EXPECT_EQ(vote_on(kKey), present());
}

TEST_F(MirrorTest, EndsOnlyTheValueThatIsNamed) {
  load();
  feed({.stage = FeedStage::kWhole, .ended = {{kKey, record_of(kKey, 2).value.id}}});
  EXPECT_EQ(vote_on(kKey), present());
  feed({.stage = FeedStage::kWhole,
        .ended = {{kKey, record_of(kKey).value.id}},
        .listed = {record_of(kKey, 2)}});
  EXPECT_EQ(vote_on(kKey), present(record_of(kKey, 2)));
  feed({.stage = FeedStage::kWhole, .withheld = {kKey}});
  EXPECT_EQ(vote_on(kKey), Vote{});
  feed({.stage = FeedStage::kWhole,
        .ended = {{kKey, record_of(kKey, 3).value.id}},
        .listed = {record_of(kOther)}});
  EXPECT_EQ(vote_on(kKey), Vote{Absent{}});
  feed({.stage = FeedStage::kWhole, .ended = {{kOther, WriteId{}}}});
  EXPECT_EQ(vote_on(kOther), Vote{Absent{}});
}

TEST_F(MirrorTest, GivesNoClearedRecord) {
  load();
  protocol::Record later = record_of(kOther);
  later.generation = protocol::Generations().next(protocol::kDefaultNamespace);
  follower_.on_cleared(kShard, {.begun = {*later.generation}});
  feed({.stage = FeedStage::kWhole, .listed = {later}});
  EXPECT_EQ(vote_on(kKey), Vote{Absent{}});
  EXPECT_EQ(vote_on(kOther), present(later));
}

TEST_F(MirrorTest, HidesFencedHolders) {
  load();
  const protocol::Value value = record_of(kKey).value;
  know(LogIndex{2}, {{kHolders[0], false}, {kHolders[1], true}});
  EXPECT_EQ(vote_on(kKey), Vote(protocol::Present{value, kHolders, true}));
  know(LogIndex{3}, {{kHolders[1], true}});
  EXPECT_EQ(vote_on(kKey), Vote(protocol::Present{value, {protocol::kVacancy, kHolders[1]}, true}));
  know(LogIndex{4}, {{kHolders[1], false}});
  EXPECT_EQ(vote_on(kKey), Vote{});
}

TEST_F(MirrorTest, UsesOnlyLeasesWhoseRosterItKnows) {
  load();
  state_.now += protocol::kRenewalInterval;
  renew(LogIndex{2});
  EXPECT_EQ(vote_on(kKey), present());
  state_.now += protocol::kServingLease - protocol::kRenewalInterval;
  EXPECT_EQ(vote_on(kKey), Vote{});
  follower_.on_roster(LogIndex{2}, std::nullopt);
  EXPECT_EQ(vote_on(kKey), present());
}

TEST_F(MirrorTest, DropsItsTableWhenItIsDismissed) {
  load();
  feed({.stage = FeedStage::kDismissed});
  EXPECT_EQ(vote_on(kKey), Vote{});
  EXPECT_EQ(mirror_.totals(state_.now).bytes, 0);
  follower_.on_enlisted(kShard);
  EXPECT_EQ(latest<protocol::Watch>().position, protocol::FeedPosition{});
}

TEST_F(MirrorTest, BeginsALoadWithAnEmptyTable) {
  load();
  feed({.stage = FeedStage::kBegin});
  EXPECT_EQ(vote_on(kKey), Vote{});
  feed({.stage = FeedStage::kWhole});
  EXPECT_EQ(vote_on(kKey), Vote{Absent{}});
}

TEST_F(MirrorTest, AnswersThroughAFailoverAndSaysSo) {
  load();
  state_.now += 300ms;
  elect(Term{2});
  EXPECT_TRUE(*latest<protocol::Renew>().keeps_earlier_lease);
  follower_.on_enlisted(kShard);
  EXPECT_EQ(latest<protocol::Watch>().position, kPosition);
  renew();
  feed({.stage = FeedStage::kResuming, .listed = {record_of(kOther)}});
  EXPECT_EQ(vote_on(kKey), present());

  feed({.stage = FeedStage::kWhole});
  EXPECT_FALSE(*latest<protocol::Renew>().keeps_earlier_lease);
  state_.now += 800ms;
  EXPECT_EQ(vote_on(kKey), present());
  EXPECT_EQ(vote_on(kOther), present(record_of(kOther)));
}

TEST_F(MirrorTest, AResumptionThatIsCutShortLeavesNoPosition) {
  load();
  elect(Term{2});
  follower_.on_enlisted(kShard);
  feed({.stage = FeedStage::kResuming, .listed = {record_of(kOther)}});
  elect(Term{3});
  follower_.on_enlisted(kShard);
  EXPECT_EQ(latest<protocol::Watch>().position, protocol::FeedPosition{});
}

TEST_F(MirrorTest, ANewLeaseDoesNotProlongAnEarlierTable) {
  load();
  state_.now += 300ms;
  elect(Term{2});
  follower_.on_enlisted(kShard);
  renew();
  state_.now += 700ms;
  EXPECT_EQ(vote_on(kKey), Vote{});
  follower_.step();
  EXPECT_FALSE(*latest<protocol::Renew>().keeps_earlier_lease);
}

TEST_F(MirrorTest, ANewEpochOfTheSameTermVoidsTheLease) {
  for (const bool has_lapsed : {false, true}) {
    load();
    has_lapsed ? links_.on_lapsed(kShard) : elect(Term{1});
    EXPECT_EQ(vote_on(kKey), Vote{});
    follower_.on_enlisted(kShard);
    renew();
    EXPECT_EQ(vote_on(kKey), Vote{});
    feed({.stage = FeedStage::kWhole});
    EXPECT_EQ(vote_on(kKey), present());
  }
  links_.resign();
  EXPECT_EQ(vote_on(kKey), Vote{});
}

TEST_F(MirrorTest, IgnoresTheLeaderOfAShardThatItsFleetLacks) {
  load();
  links_.on_leading(link_, {GroupId{3}, Term{1}});
  EXPECT_EQ(vote_on(kKey), present());
}

TEST_F(MirrorTest, DropsATableThatTheNewLeaderDoesNotWant) {
  load();
  elect(Term{2});
  renew();
  EXPECT_EQ(vote_on(kKey), Vote{});
  EXPECT_EQ(mirror_.totals(state_.now).records, 0);
  EXPECT_FALSE(*latest<protocol::Renew>().keeps_earlier_lease);
}

TEST_F(MirrorTest, KeepsNoMoreThanItsAllowance) {
  load();
  const uint64_t bytes = mirror_.totals(state_.now).bytes;
  follower_.step(bytes);
  EXPECT_EQ(vote_on(kKey), present());
  EXPECT_FALSE(declines(kShard));
  follower_.step(bytes - 1);
  EXPECT_TRUE(declines(kShard));
  feed({.stage = FeedStage::kWhole, .listed = {record_of(kOther)}});
  EXPECT_EQ(vote_on(kKey), Vote{});
  EXPECT_EQ(mirror_.totals(state_.now).bytes, 0);
  EXPECT_EQ(latest<protocol::Confirm>().revocations, 3);
}

TEST_F(MirrorTest, ATableTooManyCostsItNoOther) {
  constexpr GroupId kWholeShard{2};
  constexpr Digest kItsKey{UINT64_MAX, 0};
  links_.on_leading(link_, {kWholeShard, Term{1}});
  follower_.on_enlisted(kWholeShard);
  links_.on_renewed(kWholeShard, {.sent = state_.now, .roster = LogIndex{1}});
  follower_.on_changes(kWholeShard, {.stage = FeedStage::kBegin, .listed = {record_of(kItsKey)}});
  follower_.on_changes(kWholeShard, {FeedStage::kWhole, LogIndex{7}, kPosition});
  const uint64_t bytes = mirror_.totals(state_.now).bytes;

  feed({.stage = FeedStage::kBegin, .listed = {record_of(kKey)}});
  follower_.step(bytes);
  EXPECT_TRUE(declines(kShard));
  EXPECT_FALSE(declines(kWholeShard));
  EXPECT_EQ(vote_on(kItsKey), present(record_of(kItsKey)));
}

TEST_F(MirrorTest, ReportsUsesToTheLeaderButAHotKeysOnlyNowAndThen) {
  load();
  const auto uses_after = [&](Duration pause, bool tells_holders) {
    state_.now += pause;
    mirror_.answer({.sender = kReader, .tells_holders = tells_holders, .keys = {kOther, kKey}},
                   state_.now);
    sent_ = {protocol::Uses{}};
    return latest<protocol::Uses>().uses;
  };
  EXPECT_THAT(uses_after(0s, false), testing::IsEmpty());
  EXPECT_THAT(uses_after(0s, true),
              testing::ElementsAre(testing::FieldsAre(kKey, kHolders, kReader)));
  EXPECT_THAT(uses_after(1ms, true), testing::IsEmpty());
  EXPECT_THAT(uses_after(protocol::kTouchInterval, true), testing::SizeIs(1));
}

TEST_F(MirrorTest, AnswersOnlyAQuestionInItsSendersName) {
  load();
  const Bytes question =
      encode_marked(protocol::AskMirror{.sender = kReader, .keys = {kKey}}, kNewestFormat);
  const auto note =
      decode_marked<protocol::PeerNote>(mirror_.answer(kReader, question, state_.now));
  ASSERT_TRUE(note);
  EXPECT_THAT(std::get<protocol::MirrorAnswer>(*note).votes, testing::ElementsAre(present()));

  EXPECT_TRUE(mirror_.answer(kSelf, question, state_.now).empty());
  EXPECT_TRUE(mirror_.answer(kReader, ByteSpan(question).first(20), state_.now).empty());
  const Bytes too_old = encode_marked(protocol::AskMirror{.sender = kReader}, Format::k12);
  EXPECT_TRUE(mirror_.answer(kReader, too_old, state_.now).empty());
  const protocol::AskMirror too_long{.keys = std::vector(protocol::kMaxQuestionKeys + 1, kKey)};
  EXPECT_TRUE(mirror_.answer(too_long, state_.now).votes.empty());
}

TEST_F(MirrorTest, AnswersOnAnotherThreadWhileItsTableChanges) {
  constexpr uint64_t kLast = 5000;
  load();
  const std::jthread reader([this, now = state_.now] {
    for (uint64_t seen = 1; seen < kLast;) {
      const Vote vote = mirror_.answer({.tells_holders = true, .keys = {kKey}}, now).votes.at(0);
      const uint64_t sequence = std::get<protocol::Present>(vote).value.id.sequence;
      ASSERT_GE(sequence, seen);
      seen = sequence;
    }
  });
  for (uint64_t sequence = 2; sequence <= kLast; ++sequence) {
    feed({.stage = FeedStage::kWhole,
          .ended = {{kKey, {}}},
          .listed = {record_of({sequence, 0}), record_of(kKey, sequence)}});
    follower_.poll();
  }
}

}  // namespace
}  // namespace poolkv::owner
