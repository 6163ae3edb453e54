#include "base/poll_budget.h"

#include <gtest/gtest.h>

#include <thread>

namespace poolkv {
namespace {

TEST(PollBudget, PollingIsPaidForWithNineTimesAsMuchRest) {
  PollBudget budget;
  const Time start = Clock::now();
  EXPECT_TRUE(budget.has_some(start));
  const Time until = start + 500ms;
  Time first_look = Time::max();
  const auto in_vain = [&] {
    first_look = std::min(first_look, Clock::now());
    return false;
  };
  EXPECT_FALSE(budget.poll(in_vain, until));
  const Duration spent = until - std::min(first_look, until);
  EXPECT_TRUE(spent < 100ms || !budget.has_some(until + 8 * spent));
  EXPECT_TRUE(budget.has_some(start + 6s));
}

TEST(PollBudget, PollsInVainBecomeRareUntilOneIsMet) {
  PollBudget budget;
  const auto poll = [&](bool is_met) {
    bool has_looked = false;
    while (!has_looked) {
      std::this_thread::sleep_for(1ms);
      const auto look = [&] {
        has_looked = true;
        return is_met;
      };
      budget.poll(look, Clock::now() + PollBudget::kLongestPoll);
    }
  };
  for (int misses = 0; misses < 8; ++misses) {
    poll(false);
  }
  const Time before = Clock::now();
  poll(false);
  EXPECT_FALSE(budget.has_some(before + 200ms));

  poll(true);
  poll(false);
  EXPECT_TRUE(budget.has_some(Clock::now() + 10ms));
}

}  // namespace
}  // namespace poolkv
