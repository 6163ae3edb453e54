#include <gtest/gtest.h>

#include "test_pool.h"

namespace poolkv::owner {
namespace {

using protocol::NamespaceId;

// A fleet of one pool, with one copy of each value.
class Quotas : public testing::Test {
 protected:
  static constexpr uint64_t kBlocks = 100;
  static constexpr NamespaceId kCalm{1};
  static constexpr NamespaceId kFlood{2};

  // The quotas are in blocks.
  void plan(const std::map<NamespaceId, uint64_t>& quotas) {
    protocol::QuotaPlan plan{true, kBlocks * kMiB};
    for (const auto& [space, quota] : quotas) {
      plan.uses.push_back({space, quota * kMiB, held(space).size() * kMiB});
    }
    pool.space().follow(plan, 1, pool.now());
  }

  void save(NamespaceId space, size_t count, BlockState state = BlockState::kSaved) {
    pool.origin = {.is_own = true, .space = space};
    while (count-- > 0) {
      slots[space].push_back(pool.add(kMiB, state).value());
    }
  }

  const std::vector<SlotId>& held(NamespaceId space) {
    std::erase_if(slots[space], [&](SlotId slot) { return !pool.has(slot); });
    return slots[space];
  }

  void set_busy(NamespaceId space, bool is_busy) {
    pool.poll();
    pool.settle();
    for (const SlotId slot : held(space)) {
      pool.set_busy(slot, is_busy);
    }
  }

  // The flood's slots fill the pool, and then a put of this tier waits for long.
  size_t evicted_beside_open_slots(QuotaOrder::Tier waiter, int most_polls = 5000) {
    save(kCalm, 30);
    pool.put_in = kFlood;
    save(kFlood, 60, BlockState::kPending);
    Demand demand;
    demand.add(12 * kMiB, waiter);
    pool.space().set_demand(demand);
    for (int polls = 0; polls < most_polls; ++polls) {
      pool.poll();
    }
    return 30 - held(kCalm).size();
  }

  TestPool pool{kBlocks * kMiB};
  std::map<NamespaceId, std::vector<SlotId>> slots;
};

TEST_F(Quotas, WithoutAnyTheOldestValueGoes) {
  plan({});
  save(kCalm, 30);
  save(kFlood, 100);
  EXPECT_EQ(held(kCalm).size(), 0);
}

TEST_F(Quotas, AFloodUsesSpareRoomAndEvictsOnlyItselfEvenBeforeTheNextPlan) {
  plan({{kFlood, 10}});
  save(kCalm, 30);
  save(kFlood, 500);
  EXPECT_EQ(held(kCalm).size(), 30);
  EXPECT_GT(held(kFlood).size(), 60);
}

TEST_F(Quotas, APlanFromBeforeAFloodDoesNotHideIt) {
  save(kCalm, 30);
  save(kFlood, 60);
  pool.space().follow({true, kBlocks * kMiB, {{kFlood, 10 * kMiB, 0}}}, 1, pool.now());
  save(kFlood, 100);
  EXPECT_EQ(held(kCalm).size(), 30);
}

TEST_F(Quotas, AProtectedValueDoesNotGoForCopiesThatAreNotKnownToBeSaved) {
  plan({{kCalm, 40}, {kFlood, 10}});
  save(kCalm, 30);
  save(kFlood, 60, BlockState::kPending);
  pool.space().set_demand({12 * kMiB, kMiB});
  for (int polls = 0; polls < 1000; ++polls) {
    pool.poll();
  }
  EXPECT_EQ(held(kCalm).size(), 30);

  save(kFlood, 15, BlockState::kPending);
  EXPECT_LT(held(kCalm).size(), 30) << "slots that nobody commits must not stop the host";
}

TEST_F(Quotas, AFloodWaitsForItsOwnUndecidedPutsHoweverLongTheyTake) {
  plan({{kCalm, 40}, {kFlood, 10}});
  EXPECT_EQ(evicted_beside_open_slots(QuotaOrder::Tier::kOverQuota), 0);
}

TEST_F(Quotas, AFloodsUndecidedPutsSpareThoseWithoutAQuotaToo) {
  plan({{kFlood, 10}});
  EXPECT_EQ(evicted_beside_open_slots(QuotaOrder::Tier::kOverQuota), 0);
}

TEST_F(Quotas, AFloodsUndecidedPutsHoldUpNoPutWithoutAQuota) {
  plan({{kFlood, 10}});
  EXPECT_GT(evicted_beside_open_slots(QuotaOrder::Tier::kUnreserved, /*most_polls=*/50), 0);
}

TEST_F(Quotas, AFloodsUndecidedPutsDoNotStopAPutWithinItsQuota) {
  plan({{kCalm, 50}, {kFlood, 10}});
  EXPECT_GT(evicted_beside_open_slots(QuotaOrder::Tier::kLast), 0);
}

TEST_F(Quotas, SpareRoomIsGivenBackDownToTheQuota) {
  plan({{kFlood, 10}});
  save(kFlood, 100);
  save(kCalm, 500);
  EXPECT_EQ(held(kFlood).size(), 10);
}

TEST_F(Quotas, PinsCountTowardsIt) {
  plan({{kFlood, 10}});
  save(kFlood, 6, BlockState::kPinned);
  save(kFlood, 10);
  save(kCalm, 500);
  EXPECT_EQ(held(kFlood).size(), 10);
}

TEST_F(Quotas, ThoseThatExceedThePoolsReserveNothing) {
  plan({{kCalm, 2 * kBlocks}});
  save(kCalm, 100);
  save(kFlood, 100);
  EXPECT_EQ(held(kCalm).size(), 0);
}

TEST_F(Quotas, SpareRoomIsSharedInProportionToThem) {
  plan({{kCalm, 30}, {kFlood, 10}});
  save(kCalm, 100);
  save(kFlood, 500);
  EXPECT_NEAR(held(kCalm).size(), 3 * held(kFlood).size(), 4);
}

TEST_F(Quotas, AProtectedValueDoesNotGoForOneWhoseShardFailsOver) {
  plan({{kFlood, 10}});
  save(kCalm, 30);
  save(kFlood, 100);
  pool.are_busy_blocks_leased = false;
  set_busy(kFlood, true);
  pool.space().set_demand({10 * kMiB, kMiB});
  for (int polls = 0; polls < 1000; ++polls) {
    pool.poll();
  }
  EXPECT_EQ(held(kCalm).size(), 30);

  save(kFlood, 20, BlockState::kPinned);
  EXPECT_LT(held(kCalm).size(), 30) << "a shard that stays down must not stop the host";
}

TEST_F(Quotas, AnOwnerEvictsNothingWhileItsFirstPlanIsBeingCounted) {
  save(kCalm, 30);
  save(kFlood, 60);
  protocol::QuotaPlan first{false, kBlocks * kMiB, {{kFlood, 10 * kMiB, 60 * kMiB}}};
  pool.space().follow(first, 1, pool.now());
  pool.space().set_demand({10 * kMiB, kMiB});
  pool.poll();
  pool.poll();
  EXPECT_EQ(held(kCalm).size(), 30);

  first.is_known = true;
  pool.space().follow(first, 1, pool.now());
  save(kFlood, 20);
  EXPECT_EQ(held(kCalm).size(), 30);
}

TEST_F(Quotas, NobodyWaitsForValuesThatAreLeased) {
  plan({{kFlood, 10}});
  save(kCalm, 30);
  save(kFlood, 100);
  set_busy(kFlood, true);
  save(kCalm, 100);
  EXPECT_LT(pool.longest_wait(), 20ms);
}

TEST(QuotaOrder, CopiesFromOtherHostsStandForThoseElsewhere) {
  QuotaOrder order;
  order.follow({true, 4 * kGiB, {{NamespaceId{1}, 100, 40}}}, kGiB, 2, Time{});
  order.count(NamespaceId{1}, 30, /*is_own=*/true);
  order.count(NamespaceId{1}, 10, /*is_own=*/false);
  EXPECT_EQ(order.rank(NamespaceId{1}).tier, QuotaOrder::Tier::kLast);
  order.count(NamespaceId{1}, 1, /*is_own=*/false);
  EXPECT_EQ(order.rank(NamespaceId{1}).tier, QuotaOrder::Tier::kOverQuota);
}

TEST(QuotaOrder, ThoseThatThisPoolLosesDoNot) {
  QuotaOrder order;
  order.follow({true, 4 * kGiB, {{NamespaceId{1}, 100, 200}}}, kGiB, 2, Time{});
  order.count(NamespaceId{1}, -90, /*is_own=*/false);
  EXPECT_EQ(order.rank(NamespaceId{1}).tier, QuotaOrder::Tier::kOverQuota);
}

}  // namespace
}  // namespace poolkv::owner
