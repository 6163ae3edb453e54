#include "master/core/quotas/pin_ledger.h"

#include <gtest/gtest.h>

#include "master/core/quotas/quota_keeper.h"
#include "protocol/timing.h"

namespace poolkv::master {
namespace {

class PinLedgerTest : public testing::Test {
 protected:
  using Numbers = std::vector<uint64_t>;
  static constexpr uint32_t kPin = 1 << 20;

  PinLedgerTest() {
    namespaces[0].pin_quota = uint64_t{3} * kPin;
    count(0, 1s);
  }

  // Time passes, and the shards then have so many pins.
  void count(uint64_t pins, Duration after = 20ms, Duration lag = 0s) {
    now += after;
    usage = {{{.pinned_bytes = pins * kPin}}, now - lag};
    now += 1ms;
    ledger.settle(usage, now);
  }

  protocol::PinVerdicts claim(uint32_t owner, const Numbers& numbers, bool is_granted = false) {
    protocol::ClaimPins request{Incarnation{owner}};
    for (const uint64_t number : numbers) {
      request.claims.push_back({number, protocol::kDefaultNamespace, kPin, is_granted});
    }
    return ledger.decide(request, namespaces, usage, now);
  }

  Time now{1h};
  std::vector<protocol::Namespace> namespaces{1};
  FleetUsage usage;
  PinLedger ledger{now};
};

TEST_F(PinLedgerTest, AllOwnersTogetherStayWithinTheQuota) {
  EXPECT_EQ(claim(1, {1, 2}).granted, (Numbers{1, 2}));
  EXPECT_EQ(claim(1, {1, 2}).granted, (Numbers{1, 2})) << "the answer may have been lost";
  EXPECT_EQ(claim(2, {1, 2}).granted, Numbers{1});
}

TEST_F(PinLedgerTest, AClaimWaitsForThoseThatMayYetFail) {
  claim(1, {1, 2, 3});
  claim(2, {1, 2});
  count(0);
  EXPECT_EQ(claim(2, {1, 2}).refused, Numbers{});
  claim(1, {});
  EXPECT_EQ(claim(2, {1, 2}).granted, Numbers{}) << "the shards have yet to be counted again";
  count(2);
  EXPECT_EQ(claim(2, {1, 2}).granted, Numbers{1});
  count(3);
  EXPECT_EQ(claim(2, {2}).refused, Numbers{2});
}

TEST_F(PinLedgerTest, ADeleteJustBeforeAClaimCounts) {
  count(3);
  EXPECT_EQ(claim(1, {1}).refused, Numbers{});
  count(2);
  EXPECT_EQ(claim(1, {1}).granted, Numbers{1});
}

TEST_F(PinLedgerTest, AReplicaThatIsBehindFreesNothing) {
  claim(1, {1, 2, 3});
  claim(1, {});
  count(0, 1s, /*lag=*/1s);
  EXPECT_EQ(claim(1, {4}).granted, Numbers{});
}

TEST_F(PinLedgerTest, ANewLeaderFirstHearsOfEarlierGrants) {
  ledger = PinLedger(now);
  count(0);
  EXPECT_EQ(claim(2, {1, 2}).granted, Numbers{});
  claim(1, {1, 2}, /*is_granted=*/true);
  count(0, 1s);
  EXPECT_EQ(claim(2, {1, 2}).granted, Numbers{1});
}

TEST_F(PinLedgerTest, ANewLeaderWaitsOutTheGrantsOfAnOwnerThatItHasNotHeard) {
  ledger = PinLedger(now);
  for (const Time end = now + protocol::kPinGrantRemembered; now < end; count(0, 100ms)) {
    EXPECT_EQ(claim(2, {1}).granted, Numbers{});
    ledger.miss_owner(now);
  }
  EXPECT_EQ(claim(2, {1}).granted, Numbers{1});
}

TEST_F(PinLedgerTest, ADeadOwnersGrantsComeBack) {
  claim(1, {1, 2, 3});
  count(0, protocol::kPinGrantRemembered);
  count(0);
  EXPECT_EQ(claim(2, {1, 2, 3}).granted.size(), 3);
}

TEST(QuotaKeeper, GrantsOnlyToOwnersThatAnySuccessorWouldWaitFor) {
  FleetState fleet;
  fleet.restore({.namespaces = std::vector<protocol::Namespace>{{.pin_quota = kGiB}}});
  Time now{1h};
  QuotaKeeper keeper(fleet, now);
  const Incarnation owner{3};
  const auto is_granted = [&](uint64_t number) {
    return !keeper.decide({owner, {{number, protocol::kDefaultNamespace, 1}}}, now).granted.empty();
  };
  EXPECT_FALSE(keeper.claimants_to_propose(now)) << "an earlier leader's grants are not known yet";
  now += 1s;
  keeper.take({.as_of = now}, true, now);
  fleet.apply(LogIndex{1}, keeper.claimants_to_propose(now).value());

  EXPECT_FALSE(is_granted(1));
  const PinClaimants with_it = keeper.claimants_to_propose(now).value();
  EXPECT_FALSE(is_granted(1));
  fleet.apply(LogIndex{2}, with_it);
  EXPECT_TRUE(is_granted(1));
  EXPECT_FALSE(keeper.claimants_to_propose(now += 5s)) << "it still has a claim";

  keeper.decide({owner}, now);
  EXPECT_TRUE(keeper.claimants_to_propose(now += 5s).value().owners.empty());
  EXPECT_FALSE(is_granted(2)) << "that list may have been committed";
  EXPECT_FALSE(keeper.claimants_to_propose(now));
}

TEST(QuotaKeeper, ANewLeaderPlansByNoCountFromBeforeItsTerm) {
  const FleetState fleet;
  const Time began{1h};
  QuotaKeeper keeper(fleet, began);
  keeper.take({.as_of = began - 1s}, true, began + 20ms);
  EXPECT_FALSE(keeper.plan().is_known);
  keeper.take({.as_of = began + 40ms}, true, began + 40ms);
  EXPECT_TRUE(keeper.plan().is_known);
}

}  // namespace
}  // namespace poolkv::master
