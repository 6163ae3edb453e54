#include "base/poll_budget.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace poolkv
