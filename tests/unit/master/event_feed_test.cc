#include "master/core/event_feed.h"

#include <gtest/gtest.h>

namespace poolkv::master {
namespace {

constexpr GroupId kShard{1};

class EventFeedTest : public testing::Test {
 protected:
  void SetUp() override {
    feed_.publish({.group = kShard, .sequence = 1 << 20, .kind = protocol::EventKind::kReset});
  }

  bool has_told_anything() {
    const auto queue = std::make_shared<LinkQueue>(LinkId{1}, kNewestFormat, urgent_);
    feed_.subscribe(LinkId{1}, queue, {.seen = {{kShard, 0}}});
    protocol::Batches batches;
    queue->take(batches);
    return !batches.empty();
  }

  UrgentLinks urgent_;
  EventFeed feed_;
};

TEST_F(EventFeedTest, AResetIsToldOnlyOnceItsGroupGoesOn) {
  EXPECT_FALSE(has_told_anything());
  feed_.confirm_reset(kShard);
  EXPECT_TRUE(has_told_anything());
}

TEST_F(EventFeedTest, AResetThatTurnsOutVoidIsNeverTold) {
  feed_.forget_reset(kShard);
  feed_.confirm_reset(kShard);
  EXPECT_FALSE(has_told_anything());
}

}  // namespace
}  // namespace poolkv::master
