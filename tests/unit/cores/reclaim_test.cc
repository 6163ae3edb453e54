#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class ReclaimTest : public testing::Test {
 protected:
  static constexpr Duration kRoundTrip = 200ms;
  static constexpr size_t kValues = 850;

  void SetUp() override {
    pass_until([&] { return member().pool->id != protocol::PoolId{}; });
  }

  owner::Owner& heir() { return rig_.owner(0); }
  uint64_t reclaimed() { return *heir().report(rig_.now()).reclaimed_copies; }
  protocol::Member member() { return rig_.master().status(rig_.now()).owners.at(0).member; }

  void put(const Digest& key, bool pin) {
    protocol::Commit request = rig_.reserve(key).value();
    request.pin = pin;
    ASSERT_TRUE(rig_.call(0, request));
  }
  bool is_saved(const Digest& key) {
    return std::ranges::any_of(heir().copies().by_slot(), [&](const owner::Copy& copy) {
      return copy.value.key == key && copy.role == owner::Role::kSaved;
    });
  }
  template <class Condition>
  void pass_until(Condition condition) {
    for (const Time end = rig_.now() + 30s; !condition(); rig_.pass(5ms)) {
      ASSERT_LT(rig_.now(), end);
    }
  }

  Rig rig_{Rig::kOwners, 2s, /*has_keepers=*/true};
};

TEST_F(ReclaimTest, PinsComeBackFirstAndThenWhatIsRead) {
  for (uint64_t number = 1; number < kValues; ++number) {
    put({number, number}, /*pin=*/number <= 10);
  }
  // Shards take turns, and in each the lowest slot is the last.
  const Digest wanted{11, 11};
  ASSERT_TRUE(heir().announce_restart(rig_.now()));
  pass_until([&] { return heir().may_stop_for_restart(rig_.now()); });
  rig_.restart(0, {});
  rig_.set_latency(0, kRoundTrip);
  pass_until([&] { return heir().links().has_every_lease(rig_.now()); });
  ASSERT_TRUE(rig_.call(1, protocol::Read{.deadline = rig_.now() + 1s,
                                          .mode = protocol::ReadMode::kEach,
                                          .budget_bytes = kMiB,
                                          .keys = {wanted}}));

  pass_until([&] { return reclaimed() > 0; });
  EXPECT_LE(reclaimed(), protocol::kMostClaims);
  for (uint64_t number = 1; number <= 10; ++number) {
    EXPECT_TRUE(is_saved({number, number})) << number;
  }
  pass_until([&] { return is_saved(wanted); });
  EXPECT_GT(heir().unreclaimed(), 0);
  EXPECT_FALSE(heir().is_ready(rig_.now()));
  EXPECT_FALSE(member().pool->awaited.empty());

  const uint64_t pulls = rig_.pulls();
  pass_until([&] { return heir().is_ready(rig_.now()) && member().pool->awaited.empty(); });
  EXPECT_EQ(reclaimed(), kValues);
  EXPECT_EQ(rig_.pulls(), pulls);
}

TEST_F(ReclaimTest, AnAnnouncedRestartKeepsNoWriteWaiting) {
  const Digest key = rig_.rows(0).at(0).row.key;
  ASSERT_TRUE(heir().announce_restart(rig_.now()));
  pass_until([&] { return heir().may_stop_for_restart(rig_.now()); });
  EXPECT_TRUE(member().pool->is_restarting);
  EXPECT_EQ(member().state, protocol::OwnerState::kSilent);
  EXPECT_FALSE(heir().links().has_lease(GroupId{1}, rig_.now()));

  const Time began = rig_.now();
  ASSERT_TRUE(rig_.call(1, protocol::Erase{{}, began + 5s, {key}}));
  EXPECT_LT(rig_.now() - began, 100ms);
}

TEST_F(ReclaimTest, ARestartGoesAheadWithoutMasters) {
  rig_.set_full(true);
  ASSERT_TRUE(heir().announce_restart(rig_.now()));
  rig_.pass(2s);
  EXPECT_TRUE(heir().may_stop_for_restart(rig_.now()));
}

TEST_F(ReclaimTest, AnOwnerWhoseKeeperGoesDrainsAfterAll) {
  ASSERT_TRUE(heir().announce_restart(rig_.now()));
  pass_until([&] { return heir().may_stop_for_restart(rig_.now()); });
  heir().set_pool_kept(false);
  heir().leave();
  EXPECT_FALSE(heir().announce_restart(rig_.now()));
  pass_until([&] { return member().state == protocol::OwnerState::kDraining; });
  EXPECT_EQ(member().pool->id, protocol::PoolId{});
  EXPECT_FALSE(heir().may_stop_for_restart(rig_.now()));
  pass_until([&] { return heir().links().has_every_lease(rig_.now()); });
}

TEST(KeptLine, GivesThePinnedFirstAndEachShardsCopiesTogether) {
  std::vector<owner::Copy> copies(10'000);
  std::vector<SlotId> review;
  owner::KeptLine line(copies.size());
  Random random(1);
  for (owner::Copy& copy : copies) {
    copy.value.key = {random.next(), random.next()};
    copy.pinned = line.size() % 2 == 0;
    line.add({copy, review});
  }
  for (const owner::Copy& wanted : std::span(copies).first(100)) {
    const auto taken = line.take(wanted.value.key);
    EXPECT_TRUE(taken && &*taken->copy == &wanted);
    EXPECT_FALSE(line.contains(wanted.value.key));
  }
  ASSERT_EQ(line.size(), 9900);
  while (!line.empty()) {
    std::set<GroupId> shards;
    for (int count = 0; count < 495; ++count) {
      const owner::KeptCopy next = line.take_next();
      EXPECT_EQ(next.is_urgent, line.size() >= 4950);
      shards.insert(shard_of(next.key, 8));
    }
    EXPECT_LE(shards.size(), 2);
  }
}

}  // namespace
}  // namespace poolkv
