#include "owner/core/read/fetch_times.h"

#include <gtest/gtest.h>

namespace poolkv::owner {
namespace {

std::array<Duration, 3> split(const Copy& copy, Duration since, Duration now) {
  const protocol::ReadTimes times = fetch_times(copy, Time(since), Time(now));
  return {times.room, times.connecting, times.transfer};
}

using Split = std::array<Duration, 3>;

TEST(FetchTimes, AWaitIsSplitWhereverItBegan) {
  const Copy copy{.extent = Extent{}, .fetch_had_room = Time(3ms), .fetch_connecting = 4ms};
  EXPECT_EQ(split(copy, 1ms, 10ms), (Split{2ms, 4ms, 3ms}));
  EXPECT_EQ(split(copy, 8ms, 10ms), (Split{0ms, 2ms, 0ms}));
}

TEST(FetchTimes, ACopyWithoutRoomHasWaitedForNothingElse) {
  EXPECT_EQ(split({}, 1ms, 10ms), (Split{9ms, 0ms, 0ms}));
}

}  // namespace
}  // namespace poolkv::owner
