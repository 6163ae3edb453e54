#include "protocol/outbox.h"

#include <gtest/gtest.h>

namespace poolkv::protocol {
namespace {

constexpr LinkId kLink{1};
using Batches = std::vector<std::vector<uint32_t>>;

class OutboxTest : public testing::Test {
 protected:
  OutboxTest() { outbox_.open(kLink); }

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

TEST_F(OutboxTest, ALazyMessageGoesByItselfOnAQuietLink) {
  outbox_.send_lazily(kLink, 1);
  EXPECT_EQ(flush_at(0ms), Batches{});
  EXPECT_EQ(flush_at(20ms), (Batches{{1}}));
}

TEST_F(OutboxTest, PacedMessagesWaitOnlyForTheLinksGap) {
  outbox_.send_paced(kLink, 1);
  EXPECT_EQ(flush_at(0ms), (Batches{{1}}));
  outbox_.set_gap(kLink, 5ms);
  outbox_.send_paced(kLink, 2);
  EXPECT_EQ(flush_at(1ms), Batches{});
  outbox_.send_paced(kLink, 3);
  EXPECT_EQ(outbox_.next_due(), Time(5ms));
  EXPECT_EQ(flush_at(5ms), (Batches{{2, 3}}));
  outbox_.send_paced(kLink, 4);
  outbox_.send(kLink, 5);
  EXPECT_EQ(flush_at(6ms), (Batches{{4, 5}}));
  outbox_.send_paced(kLink, 6);
  EXPECT_EQ(flush_at(10ms), Batches{});
  EXPECT_EQ(flush_at(11ms), (Batches{{6}}));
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
