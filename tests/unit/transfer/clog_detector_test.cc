#include "transfer/policy/clog_detector.h"

#include <gtest/gtest.h>

namespace poolkv::transfer {
namespace {

TEST(ClogDetectorTest, OnlyAWindowThatStaysNarrowClogsALinkWithNoBacklog) {
  ClogDetector detector;
  const auto is_clogged = [&](uint32_t window) {
    return detector.is_clogged(false, 0, net::SendProgress{1000, 1000, window});
  };
  for (const uint32_t window : {65536, 64, 65536, 64, 0, 0, 64}) {
    EXPECT_FALSE(is_clogged(window));
  }
  EXPECT_TRUE(is_clogged(64));
}

}  // namespace
}  // namespace poolkv::transfer
