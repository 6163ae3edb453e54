#include "owner/core/peers/link_warmer.h"

#include <gtest/gtest.h>

#include <set>

namespace poolkv::owner {
namespace {

constexpr uint32_t kOwners = 600;

class LinkWarmerTest : public testing::Test {
 protected:
  LinkWarmerTest() {
    for (uint32_t owner = 1; owner <= kOwners; ++owner) {
      live_.push_back(Incarnation{owner});
    }
  }

  std::vector<Incarnation> live_;
  Time now_;
};

TEST_F(LinkWarmerTest, ReachesEveryPeerOnBothLanesAtItsOwnPace) {
  LinkWarmer warmer;
  const Incarnation self{300};
  std::set<std::pair<Incarnation, transfer::Urgency>> links;
  for (const Time end = now_ + 2 * (kOwners - 1) * kWarmingInterval; now_ < end; now_ += 25ms) {
    if (const auto link = warmer.next(live_, self, now_)) {
      EXPECT_NE(link->peer, self);
      EXPECT_TRUE(links.emplace(link->peer, link->lane).second);
    }
  }
  EXPECT_EQ(links.size(), 2 * (kOwners - 1));
}

TEST_F(LinkWarmerTest, AFleetThatStartsAtOnceDialsNoOwnerTwiceInOneInterval) {
  std::vector<LinkWarmer> warmers(kOwners);
  for (uint32_t step = 0; step < 2 * kOwners; ++step, now_ += kWarmingInterval) {
    std::set<Incarnation> dialled;
    for (uint32_t owner = 0; owner < kOwners; ++owner) {
      dialled.insert(warmers[owner].next(live_, Incarnation{owner + 1}, now_)->peer);
    }
    ASSERT_EQ(dialled.size(), kOwners);
  }
}

TEST_F(LinkWarmerTest, AnOwnerThatHoldsNoCopiesReachesEveryHolder) {
  LinkWarmer warmer;
  std::set<Incarnation> dialled;
  for (int step = 0; step < 2; ++step, now_ += kWarmingInterval) {
    dialled.insert(warmer.next(std::span(live_).first(2), Incarnation{3}, now_)->peer);
  }
  EXPECT_EQ(dialled.size(), 2U);
}

TEST_F(LinkWarmerTest, AnOwnerThatIsAloneWarmsNothing) {
  EXPECT_FALSE(LinkWarmer().next(std::span(live_).first(1), Incarnation{1}, now_));
}

}  // namespace
}  // namespace poolkv::owner
