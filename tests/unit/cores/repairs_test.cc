// Both of the rig's owners hold every value, so the second fetches them all after its restart.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class RepairsTest : public testing::Test {
 protected:
  // All in one shard.
  static Digest key(uint64_t number) { return {number, number}; }

  void put(uint64_t number, uint32_t size, bool pin = false) {
    protocol::Commit commit = *rig_.reserve(key(number), size);
    commit.pin = pin;
    ASSERT_EQ(std::get<protocol::WriteDone>(*rig_.call(0, commit)).outcomes.at(0),
              protocol::WriteOutcome::kApplied);
  }

  void read(size_t host, uint64_t number) {
    rig_.call(host, protocol::Read{
                        .deadline = rig_.now() + 1s, .budget_bytes = kMiB, .keys = {key(number)}});
  }

  std::vector<uint64_t> repaired() const {
    std::vector<uint64_t> numbers;
    for (const transfer::Pull& pull : rig_.pull_log()) {
      if (pull.urgency == transfer::Urgency::kRepair) {
        numbers.push_back(pull.value.key.low);
      }
    }
    return numbers;
  }

  Rig rig_;
};

TEST_F(RepairsTest, PinnedValuesComeFirstAndThenTheOthersByTheirLastUse) {
  put(1, 4, /*pin=*/true);
  for (uint64_t number = 2; number <= 100; ++number) {
    put(number, 4);
  }
  for (const uint64_t number : {70, 20, 45}) {
    rig_.pass(1s);
    read(0, number);
  }
  rig_.pass(1s);
  rig_.restart(1);
  rig_.pass(2s);
  const std::vector<uint64_t> order = repaired();
  ASSERT_EQ(order.size(), 101);
  EXPECT_EQ(std::vector(order.begin(), order.begin() + 4), (std::vector<uint64_t>{1, 45, 20, 70}));
}

TEST_F(RepairsTest, AnOwnerHasSixteenOrdersFromAShardAtOnce) {
  for (uint64_t number = 1; number <= 100; ++number) {
    put(number, 4);
  }
  rig_.restart(1);
  while (!rig_.owner(1).links().has_every_lease(rig_.now())) {
    rig_.pass(1ms);
  }
  rig_.set_full(true);  // No Adopt is committed.
  rig_.pass(1s);
  EXPECT_EQ(repaired().size(), 16);
}

TEST_F(RepairsTest, ASourceSendsToFewTargetsAtOnceAndNoValueTwice) {
  constexpr uint32_t kSize = 256 * kKiB;
  for (uint64_t number = 1; number <= 12; ++number) {
    put(number, kSize);
  }
  const uint64_t before = rig_.serves();
  const transfer::Peer source{rig_.owner(0).report(rig_.now()).incarnation};
  Incarnation target{100};
  for (const owner::Copy& copy : rig_.owner(0).copies().by_slot()) {
    for (int orders = 0; orders < 2 && copy.value.size == kSize; ++orders) {
      target = successor(target);
      rig_.ask(
          0, transfer::route_of(
                 {.source = source, .value = copy.value, .reader = target, .is_for_repair = true}));
    }
  }
  EXPECT_EQ(rig_.serves() - before, 8);
  rig_.pass(3s);
  EXPECT_EQ(rig_.serves() - before, 12);
}

}  // namespace
}  // namespace poolkv
