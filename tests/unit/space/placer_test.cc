#include "owner/space/placement/placer.h"

#include <gtest/gtest.h>

namespace poolkv::owner {
namespace {

constexpr int kDraws = 20000;

std::vector<Candidate> full_fleet(size_t owners) {
  Candidate candidate{.load = {.turnover = 0.02F}, .pool_bytes = kGiB};
  candidate.load.weights.fill(1);
  return {owners, candidate};
}

double share_of_first(const std::vector<Candidate>& fleet) {
  Random random(1);
  int wins = 0;
  for (int draw = 0; draw < kDraws; ++draw) {
    wins += choose_holder(
                fleet, [](size_t) { return true; }, random) == 0U
                ? 1
                : 0;
  }
  return 1.0 * wins / kDraws;
}

TEST(Placer, SharesFollowThePoolsSizes) {
  auto fleet = full_fleet(4);
  fleet[0].pool_bytes = 3 * kGiB;
  EXPECT_NEAR(share_of_first(fleet), 0.5, 0.02);
}

TEST(Placer, AnEmptyOwnerGetsMoreThanItsShareButIsNotBuried) {
  auto fleet = full_fleet(600);
  fleet[0].load = {.spare = 0.95F};
  EXPECT_GT(share_of_first(fleet), 2.0 / 600);
  EXPECT_LT(share_of_first(fleet), 5.0 / 600);
}

TEST(Placer, ChoosesOnlyAmongTheAllowed) {
  const auto fleet = full_fleet(8);
  Random random(1);
  EXPECT_EQ(choose_holder(
                fleet, [](size_t index) { return index == 5; }, random),
            5U);
  EXPECT_EQ(choose_holder(
                fleet, [](size_t) { return false; }, random),
            std::nullopt);
}

TEST(Placer, AWriterHoldsItsPutsUntilItGetsAheadOfTheFleet) {
  const auto fleet = full_fleet(8);
  Candidate self = fleet[0];
  const double share = self.load.turnover * kGiB;
  EXPECT_TRUE(should_hold_locally(self, 2 * share, fleet));
  self.load.turnover *= 4;
  EXPECT_FALSE(should_hold_locally(self, 2 * share, fleet));
  EXPECT_TRUE(should_hold_locally(self, share / 2, fleet)) << "others' copies put it ahead";
}

TEST(Placer, AnOwnerThatHasTakenNothingInHasNoSayInWorths) {
  auto fleet = full_fleet(3);
  fleet[0].load = {};
  fleet[1].load.weights[2] = 4;
  EXPECT_NEAR(agreed_weights(fleet)[2], 2, 0.01);
  EXPECT_EQ(agreed_weights({})[2], 1);
}

}  // namespace
}  // namespace poolkv::owner
