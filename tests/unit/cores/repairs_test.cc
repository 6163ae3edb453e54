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

// A put is answered only once the value before it is served nowhere. A drain may be quicker.
TEST(ARepairByTheWriter, StaysInTheKeptPoolThoughItsPutIsAnsweredMeanwhile) {
  constexpr Digest kKey{1, 1};
  Rig rig(3, 2s, /*has_keepers=*/true);
  const auto is_kept = [&] {
    return std::ranges::any_of(rig.rows(0),
                               [&](const auto& entry) { return entry.row.key == kKey; });
  };
  const auto is_offered = [&] {
    return std::ranges::any_of(rig.owner(0).copies().by_slot(), &owner::Copy::offers);
  };
  for (uint64_t number = 2; number == 2 || is_offered() || rig.reply(); ++number) {
    ASSERT_LT(number, 200) << "the writer holds all that it writes";
    rig.set_latency(1, 0s);
    rig.pass(1s);
    ASSERT_TRUE(rig.call(0, rig.reserve({number, number}, 64 * kKiB).value()));
    rig.set_latency(1, 700ms);
    rig.request(rig.reserve(kKey, 64 * kKiB).value());
    rig.pass(20ms);
  }
  rig.hold_checks(true);
  rig.give({protocol::Action::kDrainOwner,
            rig.master().status(rig.now()).owners.at(2).member.identity.name});
  rig.pass(400ms);
  rig.set_adopts_lost(true);
  rig.hold_checks(false);
  ASSERT_FALSE(rig.reply());

  rig.pass(500ms);
  ASSERT_TRUE(rig.reply());
  ASSERT_TRUE(is_offered());  // The repair is still undecided.
  EXPECT_TRUE(is_kept());
}

}  // namespace
}  // namespace poolkv
