#include "owner/daemon/acknowledgements.h"

#include <gtest/gtest.h>

namespace poolkv::owner {
namespace {

using protocol::Commit;
using protocol::WriteOutcome;
using Outcomes = std::vector<WriteOutcome>;
using enum WriteOutcome;

class AcknowledgementsTest : public testing::Test {
 protected:
  static constexpr WorkerId kWorker{1};
  static constexpr protocol::RequestId kId{7};
  static constexpr Time kNow{1s};
  static constexpr Time kDeadline = kNow + 1min;

  Acknowledgements::Record record(bool is_on_disk_tier = false) {
    return {[this] { return given_ = successor(given_); },
            [this](WitnessFiles::Ticket ticket) { return ticket <= durable_; }, is_on_disk_tier};
  }

  // These two give what the worker is told. That is empty while the answer is held.
  static Outcomes answer(Acknowledgements& held, Outcomes outcomes) {
    return sift(held, kNow, {{kWorker, protocol::WriteDone{kId, std::move(outcomes)}}});
  }
  static Outcomes sift(Acknowledgements& held, Time now, Acknowledgements::Replies replies = {}) {
    held.sift(replies, now);
    return replies.empty() ? Outcomes{} : std::get<protocol::WriteDone>(replies[0].second).outcomes;
  }

  const std::vector<protocol::WorkerRequest> writes_{
      protocol::Erase{kId, kDeadline}, Commit{kId, kDeadline},
      Commit{.id = kId, .deadline = kDeadline, .pin = true, .if_absent = true}};
  WitnessFiles::Ticket given_{};
  WitnessFiles::Ticket durable_{};
  Acknowledgements held_{record()};
};

TEST_F(AcknowledgementsTest, AWriteWaitsForASyncHoweverSlow) {
  for (const protocol::WorkerRequest& write : writes_) {
    held_.on_request(kWorker, write);
    EXPECT_EQ(answer(held_, {kApplied}), Outcomes{});
    EXPECT_EQ(sift(held_, kDeadline - 1ms), Outcomes{});
    durable_ = given_;
    EXPECT_EQ(sift(held_, kDeadline - 1ms), Outcomes{kApplied});
  }
  EXPECT_FALSE(held_.take_was_late());
}

TEST_F(AcknowledgementsTest, AtItsDeadlineItIsUnknown) {
  for (const protocol::WorkerRequest& write : writes_) {
    held_.on_request(kWorker, write);
    answer(held_, {kApplied, kPoolFull, kAlreadyThere});
    EXPECT_EQ(held_.next_deadline(), kDeadline);
    EXPECT_EQ(sift(held_, kDeadline), (Outcomes{kUnknown, kPoolFull, kUnknown}));
    EXPECT_TRUE(held_.take_was_late());
  }
}

TEST_F(AcknowledgementsTest, ALateKeyPutsOnlyItselfInDoubt) {
  for (const WriteOutcome late : {kNoQuorum, kApplied}) {
    held_.on_request(kWorker, writes_.back());
    held_.on_partly_done({kWorker, kId}, 1, kApplied);
    sift(held_, kNow);
    sift(held_, held_.next_deadline());
    durable_ = given_;
    answer(held_, {late, kApplied});
    EXPECT_EQ(sift(held_, kDeadline), (Outcomes{late == kApplied ? kUnknown : late, kApplied}));
    EXPECT_EQ(held_.take_was_late(), late == kApplied);
  }
}

TEST_F(AcknowledgementsTest, AnEarlyKeyNeedsItsOwnSyncToEnd) {
  held_.on_request(kWorker, writes_.back());
  held_.on_partly_done({kWorker, kId}, 1, kApplied);
  sift(held_, kNow);
  sift(held_, held_.next_deadline());
  answer(held_, {kNoQuorum, kApplied});
  EXPECT_EQ(sift(held_, kDeadline), (Outcomes{kNoQuorum, kUnknown}));
}

TEST_F(AcknowledgementsTest, AQuickBatchCostsOneSync) {
  held_.on_request(kWorker, writes_.back());
  held_.on_partly_done({kWorker, kId}, 1, kApplied);
  sift(held_, kNow);
  answer(held_, {kApplied, kApplied});
  sift(held_, kNow + 1s);
  EXPECT_EQ(given_, WitnessFiles::Ticket{1});
}

TEST_F(AcknowledgementsTest, ACancelledWriteIsUnknownAtOnce) {
  held_.on_request(kWorker, writes_.front());
  held_.on_request(kWorker, protocol::Cancel{{kId}});
  EXPECT_EQ(answer(held_, {kApplied}), Outcomes{kUnknown});

  held_.on_request(kWorker, writes_.front());
  answer(held_, {kApplied});
  held_.on_request(kWorker, protocol::Cancel{{kId}});
  EXPECT_EQ(sift(held_, kNow), Outcomes{kUnknown});
}

TEST_F(AcknowledgementsTest, ASaveAndARefusalCostNoSync) {
  held_.on_request(kWorker, Commit{.id = kId, .deadline = kDeadline, .if_absent = true});
  EXPECT_EQ(answer(held_, {kApplied}), Outcomes{kApplied});
  held_.on_request(kWorker, Commit{kId, kDeadline});
  EXPECT_EQ(answer(held_, {kNoQuorum}), Outcomes{kNoQuorum});
  EXPECT_EQ(given_, WitnessFiles::Ticket{});
}

TEST_F(AcknowledgementsTest, NoPutWaitsForTheDiskTiersVolume) {
  Acknowledgements held(record(/*is_on_disk_tier=*/true));
  held.on_request(kWorker, Commit{kId, kDeadline});
  EXPECT_EQ(answer(held, {kApplied}), Outcomes{kApplied});
  held.on_request(kWorker, protocol::Erase{kId, kDeadline});
  EXPECT_EQ(answer(held, {kApplied}), Outcomes{});
}

}  // namespace
}  // namespace poolkv::owner
