// Beside a thread that computes, a caller that yields its core loses it until the next tick.
#include <sys/syscall.h>
#include <unistd.h>

#include "base/poll_budget.h"
#include "unit/client/fixture.h"

namespace {

thread_local size_t yields_of_this_thread = 0;

}  // namespace

extern "C" int sched_yield() noexcept {
  ++yields_of_this_thread;
  return static_cast<int>(syscall(SYS_sched_yield));
}

namespace poolkv::test {
namespace {

using BusyCores = WithOwner;

TEST_F(BusyCores, APutKeepsItsCore) {
  const size_t before = yields_of_this_thread;
  ASSERT_THAT(client_.put("key", value_, {}, kPatience), IsOk());
  EXPECT_EQ(yields_of_this_thread, before);
}

TEST_F(BusyCores, SoDoesAThreadThatPollsForAnAnswer) {
  const size_t before = yields_of_this_thread;
  int looks = 0;
  EXPECT_TRUE(PollBudget().poll([&] { return ++looks == 3; }, Clock::now() + kPatience));
  EXPECT_EQ(yields_of_this_thread, before);
}

}  // namespace
}  // namespace poolkv::test
