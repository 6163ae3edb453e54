#include <gtest/gtest.h>

#include <numeric>

#include "master/core/frontend/link_queue.h"
#include "master/core/frontend/load_shedder.h"
#include "master/core/frontend/usual_check_in_reply.h"
#include "master/core/lanes/doorbell.h"
#include "newest_format.h"

namespace poolkv::master {
namespace {

class LoadShedderTest : public testing::Test {
 protected:
  static constexpr size_t kLinks = 100;

  // Each link has ten frames of reads, which take `work` in all to serve and `refusing` to refuse.
  // Returns how many frames were served on each.
  std::vector<int> lap(Duration work, Duration refusing = 0s) {
    std::vector<int> served(kLinks);
    for (size_t link = 0; link < kLinks; ++link) {
      shedder_.begin_visit(last_laps_[link], kLinks, now_);
      for (int frame = 0; frame < 10; ++frame) {
        shedder_.begin_frame(now_);
        const bool is_admitted = shedder_.admit_reads(1);
        served[link] += is_admitted ? 1 : 0;
        now_ += (is_admitted ? work : refusing) / (10 * int{kLinks});
      }
    }
    shedder_.end_round(now_);
    return served;
  }

  bool serves_every_read(Duration work) { return std::ranges::min(lap(work)) == 10; }

  Percent saves_after_laps_of(Duration work) {
    for (int count = 0; count < 4; ++count) {
      EXPECT_TRUE(serves_every_read(work));
    }
    return shedder_.admitted_saves();
  }

  LoadShedder shedder_;
  std::array<uint64_t, kLinks> last_laps_{};
  Time now_{1s};
};

TEST_F(LoadShedderTest, HalfOfTheSavesGoFirstAndTheRestAsReadsDo) {
  EXPECT_EQ(saves_after_laps_of(40ms), kAll);
  EXPECT_EQ(saves_after_laps_of(150ms), 75);
  EXPECT_EQ(saves_after_laps_of(200ms), 50);
  for (const Duration work : {500ms, 1000ms}) {
    const std::vector<int> served = lap(work);
    lap(work);
    EXPECT_EQ(shedder_.admitted_saves(), std::reduce(served.begin(), served.end()) / 20);
    EXPECT_NEAR(shedder_.admitted_saves(), 50.0 * LoadShedder::kLongestLap / work, 2);
  }
}

TEST_F(LoadShedderTest, NoLapIsLongAndEveryLinkHasAShareOfIt) {
  const Time start = now_;
  EXPECT_GT(std::ranges::min(lap(1s)), 0);
  EXPECT_LE(now_ - start, LoadShedder::kLongestLap + 1ms);
}

TEST_F(LoadShedderTest, ALapLeavesTimeForItsRefusals) {
  for (int count = 0; count < 5; ++count) {
    lap(4s, 200ms);
  }
  const Time start = now_;
  lap(4s, 200ms);
  EXPECT_LE(now_ - start, LoadShedder::kLongestLap + 10ms);
  EXPECT_TRUE(serves_every_read(10ms));
}

TEST_F(LoadShedderTest, ReadsRecoverAtOnceAndSavesAfterAFewShortLaps) {
  for (int count = 0; count < 10; ++count) {
    lap(1s);
  }
  EXPECT_EQ(saves_after_laps_of(1ms), kAll);
}

TEST_F(LoadShedderTest, ALapThatRefusalsCannotShortenShedsAllSavesBeforeItEnds) {
  lap(500ms, 500ms);
  EXPECT_EQ(shedder_.admitted_saves(), 0);
}

TEST_F(LoadShedderTest, NeitherSleepNorAStallIsLoad) {
  for (int count = 0; count < 10; ++count) {
    now_ += 1s;
    shedder_.begin_frame(now_);
    now_ += 1s;
    EXPECT_TRUE(serves_every_read(10ms));
    EXPECT_EQ(shedder_.admitted_saves(), kAll);
  }
}

TEST(LoadShedder, AThreadThatKeepsLosingItsCoreCutsItsLapShortInTime) {
  LoadShedder shedder;
  uint64_t last_lap = 0;
  const Time start{1s};
  Time now = start;
  shedder.begin_visit(last_lap, 1, now);
  while (shedder.admit_reads(1)) {
    shedder.begin_frame(now += 3 * LoadShedder::kLongestFrame);
  }
  EXPECT_LT(now - start, 2 * LoadShedder::kLongestLap);
}

TEST(LoadShedder, TheTimeOfALargeFrameIsWorkAndNotAStall) {
  LoadShedder shedder;
  uint64_t last_lap = 0;
  shedder.begin_visit(last_lap, 1, Time{1s});
  shedder.begin_frame(Time{1s}, 64 * kKiB);
  shedder.begin_frame(Time{1s} + 2 * LoadShedder::kLongestLap);
  EXPECT_FALSE(shedder.admit_reads(1));
}

void expect_a_cut_after_frames_of(int usual_reads) {
  constexpr Duration kReadCost = 200us;
  LoadShedder shedder;
  uint64_t last_lap = 0;
  Time now{1s};
  for (const int reads : {usual_reads, usual_reads, usual_reads, 10'000}) {
    const Time began = now;
    shedder.begin_visit(last_lap, 1, now);
    shedder.begin_frame(now, reads * 32);
    int served = 0;
    for (; served < reads && shedder.admit_reads(1); ++served) {
      now += kReadCost;
    }
    EXPECT_GE(served, usual_reads);
    EXPECT_LE(now - began, LoadShedder::kLongestLap + kReadCost);
  }
}

TEST(LoadShedder, ALapIsCutShortInTheMidstOfAFrame) {
  expect_a_cut_after_frames_of(100);
}

TEST(LoadShedder, ALapIsCutShortInTheFirstLargeFrameToo) {
  expect_a_cut_after_frames_of(6);
}

TEST(UsualCheckInReply, AnswersOnlyWhereNeitherSideHasNews) {
  constexpr protocol::FleetId kFleet{7};
  UsualCheckInReply usual;
  usual.set({.fleet = kFleet, .version = LogIndex{5}});
  const protocol::CheckIn plain{
      .fleet = kFleet, .is_answered = true, .known_version = LogIndex{5}, .sent = Time{1s}};
  EXPECT_EQ(usual.answer(plain).value().asked, plain.sent);

  std::vector others(4, plain);
  others[0].fleet = protocol::FleetId{8};
  others[1].is_answered = false;
  others[2].known_version = LogIndex{4};
  others[3].observed_commits.emplace_back();
  for (const protocol::CheckIn& check_in : others) {
    EXPECT_FALSE(usual.answer(check_in));
  }
}

class LinkQueueTest : public testing::Test {
 protected:
  static protocol::Leading message(uint64_t number) { return {.term = Term{number}}; }

  std::vector<uint64_t> sent() {
    std::vector<uint64_t> numbers;
    due_.clear();
    queue_.flush([&](ByteSpan batch) {
      EXPECT_TRUE(decode_each<protocol::FromMaster>(batch, [&](const auto& one) {
        numbers.push_back(raw(std::get<protocol::Leading>(one).term));
      }));
    });
    return numbers;
  }

  std::vector<LinkId> due_;
  LinkQueue queue_{LinkId{1}, kNewestFormat, due_};
};

TEST(DoorbellTest, OnlyUrgentMailWakesTheThreadAndThatOnce) {
  Doorbell bell;
  const Address address{&bell, LinkId{1}, kNewestFormat};
  address.send(protocol::Leading{}, Urgency::kLazy);
  EXPECT_FALSE(bell.signal().claim_wake());
  address.send(protocol::Leading{});
  EXPECT_TRUE(bell.signal().claim_wake());
  address.send(protocol::Leading{});
  EXPECT_FALSE(bell.signal().claim_wake());
}

TEST_F(LinkQueueTest, ALazyMessageRidesAheadOfAnUrgentOne) {
  queue_.send(message(1), Urgency::kLazy);
  EXPECT_TRUE(due_.empty() && sent().empty());
  queue_.send(message(2));
  queue_.send(message(3));
  EXPECT_EQ(due_, std::vector{LinkId{1}});
  EXPECT_EQ(sent(), (std::vector<uint64_t>{1, 2, 3}));
}

TEST_F(LinkQueueTest, ADecisionWaitsOnlyOnACrowdedThreadAndOnlyBeyondItsPace) {
  const auto decisions_that_go = [&] {
    int count = 0;
    do {
      queue_.send(message(1), Urgency::kSoon);
    } while (!sent().empty() && ++count < 100);
    return count;
  };
  EXPECT_EQ(decisions_that_go(), 100);
  queue_.end_lazy_turn(true, Time(1s));
  EXPECT_EQ(decisions_that_go(), protocol::FramePace::kFramesInBurst);
  queue_.end_lazy_turn(true, Time(1s) + protocol::FramePace::kGap);
  EXPECT_EQ(sent(), std::vector<uint64_t>{1});
}

TEST_F(LinkQueueTest, ACrowdedThreadHoldsAnEvictionsEndForAFewTurnsUnlessItIsHurried) {
  Time now(1s);
  const auto turns_until_sent = [&] {
    int turns = 0;
    for (; sent().empty() && turns < 100; ++turns) {
      queue_.end_lazy_turn(true, now += protocol::kLazyTurn);
    }
    return turns;
  };
  queue_.end_lazy_turn(true, now);
  queue_.send(message(1), Urgency::kForRoom);
  EXPECT_EQ(turns_until_sent(), protocol::lazy_turns(true) + 1);
  queue_.send(message(2), Urgency::kForRoom);
  queue_.hurry();
  EXPECT_EQ(turns_until_sent(), 0);
  queue_.send(message(3), Urgency::kForRoom);
  EXPECT_EQ(turns_until_sent(), 0);
}

}  // namespace
}  // namespace poolkv::master
