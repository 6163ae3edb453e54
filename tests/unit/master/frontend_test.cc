#include <gtest/gtest.h>

#include "master/core/frontend/link_queue.h"
#include "master/core/frontend/load_shedder.h"

namespace poolkv::master {
namespace {

class LoadShedderTest : public testing::Test {
 protected:
  Percent saves_after(Duration span, Duration wait) {
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) {
      shedder_.on_wait(wait, now_);
    }
    return shedder_.admitted_saves();
  }

  LoadShedder shedder_;
  Time now_{1s};
};

TEST_F(LoadShedderTest, ShedsSavesByDegreesAndAllOfThemBeforeAnyRead) {
  EXPECT_EQ(saves_after(1s, 100ms), kAll);
  EXPECT_EQ(saves_after(300ms, 175ms), 50);
  EXPECT_FALSE(shedder_.refuses_read(1s));
  EXPECT_EQ(saves_after(300ms, 250ms), 0);
  EXPECT_FALSE(shedder_.refuses_read(LoadShedder::kLongestWait));
  EXPECT_TRUE(shedder_.refuses_read(LoadShedder::kLongestWait + 1ms));
}

TEST_F(LoadShedderTest, NoSaveIsAdmittedWhileReadsAreRefusedHoweverShortTheirWait) {
  for (int count = 0; count < 10; ++count) {
    shedder_.on_refused_read();
    EXPECT_EQ(saves_after(LoadShedder::kInterval, 1ms), 0);
  }
  EXPECT_EQ(saves_after(1s, 1ms), kAll);
}

TEST_F(LoadShedderTest, SavesComeBackByDegreesWithinASecond) {
  saves_after(10s, 1s);
  EXPECT_EQ(saves_after(500ms, 0s), 50);
  EXPECT_EQ(saves_after(500ms, 0s), kAll);
}

TEST_F(LoadShedderTest, AStallShedsNothingIfItsBacklogClearsWithinAnInterval) {
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(saves_after(1ms * (1 + count), 1ms), kAll);
    now_ += 1s;
    EXPECT_EQ(saves_after(LoadShedder::kInterval - 1ms, 1s), kAll);
    EXPECT_FALSE(shedder_.refuses_read(1s));
  }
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
