#include <gmock/gmock.h>

#include <thread>

#include "net/io/timer.h"

namespace poolkv::net {
namespace {

TEST(EventLoop, RunsTasksFromAnotherThreadInOrder) {
  EventLoop loop;
  int next = 0;
  const std::jthread poster([&] {
    for (int i = 0; i < 10'000; ++i) {
      loop.post([&, i] { EXPECT_EQ(next++, i); });
    }
  });
  EXPECT_TRUE(loop.run_until([&] { return next == 10'000; }, Clock::now() + 30s));
}

TEST(Timer, RingsOnceAtTheEarliestTimeAskedFor) {
  EventLoop loop;
  std::vector<Time> rings;
  Timer timer(loop, [&] { rings.push_back(Clock::now()); });
  const Time due = Clock::now() + 5ms;
  timer.ring_by(due + 1h);
  timer.ring_by(due);
  timer.ring_by(due + 10ms);
  ASSERT_TRUE(loop.run_until([&] { return !rings.empty(); }, due + 30s));
  EXPECT_FALSE(loop.run_until([&] { return rings.size() > 1; }, Clock::now() + 30ms));
  EXPECT_GE(rings.front(), due);
}

TEST(Timer, RingsForATimeThatHasPassed) {
  EventLoop loop;
  bool rang = false;
  Timer timer(loop, [&] { rang = true; });
  timer.ring_by(Time{});
  EXPECT_TRUE(loop.run_until([&] { return rang; }, Clock::now() + 30s));
}

}  // namespace
}  // namespace poolkv::net
