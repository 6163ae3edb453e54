#include <gtest/gtest.h>

#include "master/core/frontend/link_queue.h"
#include "master/core/frontend/read_limiter.h"

namespace poolkv::master {
namespace {

size_t admitted_of(size_t reads, ReadLimiter& limiter, Time now) {
  size_t admitted = 0;
  for (; reads > 0; --reads) {
    admitted += limiter.admit() ? 1 : 0;
  }
  limiter.end_round(now);
  return admitted;
}

TEST(ReadLimiter, ServesABurstAndKeepsRoundsShortInAnOverload) {
  ReadLimiter limiter;
  Time now{1s};
  EXPECT_EQ(admitted_of(0, limiter, now), 0);
  for (int round = 0; round < 4; ++round) {
    EXPECT_EQ(admitted_of(50'000, limiter, now += 90ms), 50'000);
  }
  EXPECT_LT(admitted_of(50'000, limiter, now += 90ms), 10'000);
  EXPECT_EQ(admitted_of(1000, limiter, now += 1ms), 1000);
  EXPECT_EQ(admitted_of(100'000, limiter, now += 90ms), ReadLimiter::kMostInBurst);
}

class LinkQueueTest : public testing::Test {
 protected:
  static protocol::Leading message(uint64_t number) { return {.term = Term{number}}; }

  // As the link's thread does when it is woken.
  std::vector<uint64_t> sent() {
    std::vector<LinkId> due;
    home_.take(due);
    protocol::Batches batches;
    if (!due.empty()) {
      queue_.take(batches);
    }
    std::vector<uint64_t> numbers;
    batches.drain([&](ByteSpan batch) {
      EXPECT_TRUE(decode_each<protocol::FromMaster>(batch, [&](const auto& one) {
        numbers.push_back(raw(std::get<protocol::Leading>(one).term));
      }));
    });
    return numbers;
  }

  UrgentLinks home_;
  LinkQueue queue_{LinkId{1}, home_};
};

TEST_F(LinkQueueTest, ALazyMessageRidesAheadOfAnUrgentOneWhichWakesTheThreadOnce) {
  queue_.send_lazily(message(1));
  EXPECT_FALSE(home_.signal().claim_wake());
  queue_.send(message(2));
  EXPECT_TRUE(home_.signal().claim_wake());
  queue_.send(message(3));
  EXPECT_FALSE(home_.signal().claim_wake());
  EXPECT_EQ(sent(), (std::vector<uint64_t>{1, 2, 3}));
}

TEST_F(LinkQueueTest, ADecisionWaitsOnlyOnACrowdedThreadAndThenForOneWholeTurn) {
  queue_.send_soon(message(1));
  EXPECT_EQ(sent(), std::vector<uint64_t>{1});
  queue_.end_lazy_turn(true);
  queue_.send_soon(message(2));
  queue_.end_lazy_turn(true);
  EXPECT_TRUE(sent().empty());
  queue_.end_lazy_turn(true);
  EXPECT_EQ(sent(), std::vector<uint64_t>{2});
}

}  // namespace
}  // namespace poolkv::master
