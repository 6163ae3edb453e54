#include "master/core/rounds.h"

#include <gtest/gtest.h>

namespace poolkv::master {
namespace {

class RoundsTest : public testing::Test {
 protected:
  // Raises the signal at that interval for a second. Each time brings so many commands.
  size_t rounds_for(Signal& signal, Duration interval, size_t commands, size_t shards) {
    size_t rounds = 0;
    Round round{.led = 16};
    for (const Time end = now_ + 1s; now_ < end; now_ += interval) {
      signal.raise();
      round.proposers = std::min(round.proposers + shards, round.led);
      round.commands += commands;
      round.joined += joined_;
      if (pacer_.begin(now_)) {
        pacer_.end(std::exchange(round, {.led = 16}), is_crowded_, now_);
        ++rounds;
      }
    }
    return rounds;
  }

  Time now_ = Time() + 1h;
  bool is_crowded_ = false;
  size_t joined_ = 0;
  RoundSignals signals_;
  RoundPacer pacer_{signals_};
};

TEST_F(RoundsTest, ASmallFleetsWritesWaitForNoRound) {
  EXPECT_EQ(rounds_for(signals_.awaited, 2ms, 24, 3), 500U);
}

TEST_F(RoundsTest, AsManyEvictionsShareTheirRounds) {
  EXPECT_LT(rounds_for(signals_.hurried, 2ms, 24, 3), 200U);
}

TEST_F(RoundsTest, EvictionsInRunsShareThemToo) {
  joined_ = 23;
  EXPECT_LT(rounds_for(signals_.hurried, 2ms, 1, 1), 200U);
}

TEST_F(RoundsTest, SoDoALargeFleetsWrites) {
  EXPECT_LT(rounds_for(signals_.awaited, 500us, 24, 3), 200U);
  is_crowded_ = true;
  EXPECT_LT(rounds_for(signals_.awaited, 2ms, 24, 3), 130U);
  EXPECT_LT(rounds_for(signals_.awaited, 2ms, 240, 3), 70U);
}

TEST_F(RoundsTest, AWriteWakesAThreadThatSleepsUntilAHurriedRound) {
  rounds_for(signals_.awaited, 2ms, 24, 3);
  signals_.hurried.raise();
  EXPECT_TRUE(signals_.claim_wake());
  EXPECT_FALSE(pacer_.begin(now_));
  EXPECT_LE(pacer_.next_poll(now_), now_ + 8ms);
  signals_.awaited.raise();
  EXPECT_TRUE(signals_.claim_wake());
  EXPECT_TRUE(pacer_.begin(now_));
  EXPECT_FALSE(signals_.hurried.is_raised());
}

TEST_F(RoundsTest, AnIdleMasterSleepsUntilItIsAsked) {
  EXPECT_EQ(pacer_.next_poll(now_), Time::max());
  signals_.hurried.raise();
  EXPECT_LE(pacer_.next_poll(now_), now_);
}

}  // namespace
}  // namespace poolkv::master
