#include <gmock/gmock.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class ChainProbes : public testing::Test {
 protected:
  using Status = protocol::ReadStatus;

  // In the rig's two shards.
  static constexpr Digest kFirst{1, 1};
  static constexpr Digest kSecond{UINT64_MAX, 2};
  static constexpr Digest kMissing{3, 3};

  void SetUp() override { ASSERT_TRUE(rig_.put_and_get(kFirst) && rig_.put_and_get(kSecond)); }

  void probe(std::vector<Digest> keys, bool is_exact = true) {
    protocol::Read read{{}, rig_.now() + 5s, protocol::ReadMode::kProbe, 0, std::move(keys)};
    read.is_exact = is_exact;
    rig_.request(read);
  }

  std::vector<Status> statuses() {
    std::vector<Status> all;
    for (const auto& result : std::get<protocol::ReadDone>(rig_.reply().value()).results) {
      all.push_back(result.status);
    }
    return all;
  }

  uint64_t keys_asked() {
    return rig_.owner(0).links().traffic().requests[owner::MasterTraffic::kProbe];
  }

  void answer(LinkId link, const protocol::ChainProbed& probed) {
    EXPECT_TRUE(rig_.owner(0).on_master_batch(
        link, encode(protocol::FromMaster{probed}, kNewestFormat), rig_.now()));
    rig_.pass(1ms);
  }

  Rig rig_;
};

TEST_F(ChainProbes, AreAnsweredByPosition) {
  probe({kSecond, kMissing, kFirst, kMissing});
  rig_.pass(1ms);
  EXPECT_THAT(statuses(), testing::ElementsAre(Status::kPresent, Status::kMissing, Status::kPresent,
                                               Status::kMissing));
  EXPECT_EQ(keys_asked(), 4);
}

TEST_F(ChainProbes, ALateLeaderIsNotAskedTwice) {
  rig_.set_latency(0, 300ms);
  probe({kFirst, kMissing});
  rig_.pass(200ms);
  EXPECT_FALSE(rig_.reply());
  rig_.pass(200ms);
  EXPECT_THAT(statuses(), testing::ElementsAre(Status::kPresent, Status::kMissing));
  EXPECT_EQ(keys_asked(), 2);
}

TEST_F(ChainProbes, ALateAnswerServesNoLaterRead) {
  rig_.set_latency(0, 300ms);
  rig_.owner(0).on_request(
      WorkerId{100}, protocol::Read{{}, rig_.now() + 5s, protocol::ReadMode::kProbe, 0, {kFirst}},
      rig_.now());
  rig_.pass(100ms);
  rig_.owner(1).on_request(WorkerId{100}, protocol::Erase{{}, rig_.now() + 5s, {kFirst}},
                           rig_.now());
  rig_.pass(100ms);
  probe({kFirst});
  rig_.pass(2s);
  EXPECT_THAT(statuses(), testing::ElementsAre(Status::kMissing));
}

TEST_F(ChainProbes, AKeyThatTheMasterCannotTellOfAtOnceIsAskedForByItself) {
  rig_.set_latency(1, 300ms);
  rig_.request(protocol::Erase{{}, rig_.now() + 1ms, {kSecond}});
  rig_.pass(50ms);
  probe({kFirst, kSecond});
  rig_.pass(50ms);
  EXPECT_FALSE(rig_.reply());
  rig_.pass(500ms);
  EXPECT_THAT(statuses(), testing::ElementsAre(Status::kPresent, Status::kMissing));
  EXPECT_EQ(keys_asked(), 3);
}

TEST_F(ChainProbes, OneThatNeedNotBeExactStopsAtAnEndingValueWithoutAskingAgain) {
  rig_.set_latency(1, 300ms);
  rig_.request(protocol::Erase{{}, rig_.now() + 1ms, {kSecond}});
  rig_.pass(50ms);
  probe({kFirst, kSecond}, /*is_exact=*/false);
  rig_.pass(1ms);
  EXPECT_THAT(statuses(), testing::ElementsAre(Status::kPresent, Status::kUnsettled));
  EXPECT_EQ(keys_asked(), 2);
}

TEST_F(ChainProbes, AFormerLeadersAnswerIsNotBelieved) {
  rig_.set_latency(0, 1h);
  probe({kFirst});
  rig_.pass(1ms);
  const protocol::Leading leading{shard_of(kFirst, 2), Term{3}};
  ASSERT_TRUE(rig_.owner(0).on_master_batch(
      LinkId{1}, encode(protocol::FromMaster{leading}, kNewestFormat), rig_.now()));
  answer(LinkId{1}, {protocol::ChainId{1}, {protocol::Absent{}}});
  EXPECT_FALSE(rig_.reply());
}

TEST_F(ChainProbes, AnAnswerOfAnotherLengthIsARefusal) {
  rig_.set_latency(0, 1h);
  probe({kFirst, kSecond});
  rig_.pass(1ms);
  answer(LinkId{1}, {protocol::ChainId{1}, {protocol::Absent{}}});
  EXPECT_THAT(statuses(), testing::Each(Status::kOverloaded));
}

}  // namespace
}  // namespace poolkv
