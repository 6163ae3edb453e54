#include "protocol/outbox.h"

#include <gtest/gtest.h>

#include "protocol/control.h"

namespace poolkv::protocol {
namespace {

constexpr LinkId kLink{1};
using Batches = std::vector<std::vector<uint32_t>>;

class OutboxTest : public testing::Test {
 protected:
  OutboxTest() { outbox_.open(kLink, kNewestFormat); }

  Batches flush_at(Duration time) {
    Batches batches;
    outbox_.flush(Time(time), [&](LinkId /*link*/, ByteSpan batch) {
      batches.emplace_back();
      EXPECT_TRUE(decode_each<uint32_t>(batch, [&](uint32_t n) { batches.back().push_back(n); }));
    });
    return batches;
  }

  Outbox<uint32_t> outbox_;
};

TEST_F(OutboxTest, ALazyMessageRidesAheadOfTheNextUrgentOne) {
  outbox_.send_lazily(kLink, 1);
  EXPECT_EQ(flush_at(0ms), Batches{});
  outbox_.send(kLink, 2);
  EXPECT_EQ(flush_at(1ms), (Batches{{1, 2}}));
  EXPECT_EQ(flush_at(1s), Batches{});
}

TEST(Outbox, APeerIsMadeToHangUpWhereItWouldMissAMessageOfALaterFormat) {
  Outbox<ToMaster> outbox;
  outbox.open(kLink, Format::k10);
  outbox.send(kLink, AskStatus{});
  outbox.send(kLink, Order{Action::kFinishUpgrade});
  outbox.send(kLink, AskStatus{});

  int taken = 0;
  outbox.flush({}, [&](LinkId /*link*/, ByteSpan batch) {
    EXPECT_FALSE(decode_each<ToMaster>(batch, Format::k10, [&](const ToMaster&) { ++taken; }));
  });
  EXPECT_EQ(taken, 1);
}

TEST_F(OutboxTest, ALazyMessageGoesByItselfOnAQuietLink) {
  outbox_.send_lazily(kLink, 1);
  EXPECT_EQ(flush_at(0ms), Batches{});
  EXPECT_EQ(flush_at(20ms), (Batches{{1}}));
}

TEST_F(OutboxTest, AMessageWithADeadlineRidesAlongOrElseGoesThen) {
  outbox_.send_by(kLink, 1, Time(5ms));
  outbox_.send_by(kLink, 2, Time(9ms));
  EXPECT_EQ(outbox_.flush(Time(4ms), [](LinkId, ByteSpan) { FAIL(); }), Time(5ms));
  EXPECT_EQ(flush_at(5ms), (Batches{{1, 2}}));
  outbox_.send_by(kLink, 3, Time(15ms));
  outbox_.send(kLink, 4);
  EXPECT_EQ(flush_at(6ms), (Batches{{3, 4}}));
  EXPECT_EQ(outbox_.flush(Time(7ms), [](LinkId, ByteSpan) { FAIL(); }), Time::max());
}

TEST_F(OutboxTest, AFullFrameWaitsForNoDeadline) {
  for (uint32_t number = 0; number < Outbox<uint32_t>::kMessagesInFullFrame; ++number) {
    EXPECT_EQ(flush_at(0ms), Batches{});
    outbox_.send_by(kLink, number, Time(5ms));
  }
  EXPECT_EQ(flush_at(0ms).size(), 1);
}

TEST_F(OutboxTest, ALongBatchIsCutBetweenMessages) {
  for (uint32_t number = 0; number < 100'000; ++number) {
    outbox_.send(kLink, number);
  }
  const Batches batches = flush_at(0ms);
  EXPECT_GT(batches.size(), 1);
  EXPECT_EQ(batches.back().back(), 99'999);
}

}  // namespace
}  // namespace poolkv::protocol
