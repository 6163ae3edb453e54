// Each holder promises a pin's room before the pin is committed.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::WriteOutcome;

class PinRoomTest : public testing::Test {
 protected:
  static constexpr uint32_t kSize = 32 * kKiB;
  static constexpr uint64_t kInAPool = Rig::kPoolBytes / kSize;

  PinRoomTest(size_t owners, uint64_t disk_bytes) : rig_(owners, 2s, false, disk_bytes) {}

  static Digest key(uint64_t number) { return {number << 54, number}; }

  WriteOutcome save(uint64_t number, bool pin) {
    protocol::Commit request = rig_.reserve(key(number), kSize).value();
    request.pin = pin;
    request.if_absent = true;
    return std::get<protocol::WriteDone>(rig_.call(0, request).value()).outcomes.at(0);
  }

  // Returns how many were saved, before the first that was not.
  uint64_t save_more(uint64_t most, bool pin, Duration pause = 10ms) {
    uint64_t count = 0;
    for (; count < most && save(last_ + 1, pin) == WriteOutcome::kApplied; ++count, ++last_) {
      rig_.pass(pause);
    }
    return count;
  }

  uint64_t pins_in_pool(size_t host) {
    return rig_.owner(host).report(rig_.now()).pinned_bytes / kSize;
  }

  Rig rig_;
  uint64_t last_ = 0;
};

// The second owner's disk has the only copies of old pins, and cannot be read. The writer has none.
class OwedPins : public PinRoomTest {
 protected:
  static constexpr uint64_t kOld = kInAPool * 5 / 8;
  static constexpr uint64_t kLeft = kInAPool * 31 / 32 - kOld;

  OwedPins() : PinRoomTest(2, 4 * Rig::kPoolBytes) {
    EXPECT_EQ(save_more(kOld, /*pin=*/true), kOld);
    rig_.pass(3s);
    rig_.drive(1).set_unusable(true);
    rig_.restart(1);
    rig_.end(0);
    rig_.give({.action = protocol::Action::kRemoveOwner, .name = "0", .is_forced = true});
    rig_.pass(100ms);
    rig_.restart(0);
    rig_.pass(3s);
  }
};

TEST_F(OwedPins, KeepTheirRoomFromNewPinsAndFromValuesThatArePinnedLater) {
  ASSERT_EQ(save_more(kLeft + 1, /*pin=*/false), kLeft + 1);
  for (uint64_t number = kOld + 1; number < last_; ++number) {
    ASSERT_EQ(save(number, /*pin=*/true), WriteOutcome::kAlreadyThere);
  }
  EXPECT_EQ(save(last_, /*pin=*/true), WriteOutcome::kNoRoomForPins);
  EXPECT_EQ(save(last_ + 1, /*pin=*/true), WriteOutcome::kNoRoomForPins);
  rig_.pass(2s);
  EXPECT_EQ(pins_in_pool(1), kLeft);
}

TEST_F(OwedPins, KeepOutNoValueThatCanBeEvicted) {
  ASSERT_EQ(save_more(kInAPool, /*pin=*/true), kLeft);
  EXPECT_EQ(save_more(kInAPool, /*pin=*/false), kInAPool);
}

TEST_F(OwedPins, GiveTheirRoomUpAsTheyAreDeleted) {
  ASSERT_EQ(save_more(kInAPool, /*pin=*/true), kLeft);
  ASSERT_TRUE(rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {key(1)}}));
  EXPECT_EQ(save_more(2, /*pin=*/true), 1);
}

TEST_F(OwedPins, KeepOutNewOnesUntilEveryShardHasSpoken) {
  const uint64_t in_shard_2 = 1023;
  rig_.machine(GroupId{1}).follow();
  rig_.restart(1);
  rig_.pass(3s);
  EXPECT_FALSE(rig_.owner(1).copies().pin_room().is_known());
  EXPECT_NE(save(in_shard_2, /*pin=*/true), WriteOutcome::kApplied);
  rig_.machine(GroupId{1}).lead(Term{3}, rig_.now());
  rig_.pass(3s);
  EXPECT_EQ(save(in_shard_2, /*pin=*/true), WriteOutcome::kApplied);
}

class PinLimit : public PinRoomTest {
 protected:
  static constexpr uint64_t kMost = kInAPool * 80 / 100;  // Two copies of each, in two pools.

  PinLimit() : PinRoomTest(3, 0) { rig_.pass(1s); }

  // Allowances are handed out anew at each heartbeat.
  uint64_t fill(Duration pause) {
    for (int round = 0; round < 8; ++round) {
      save_more(kInAPool, /*pin=*/true, pause);
      rig_.pass(1s);
    }
    return last_;
  }
};

TEST_F(PinLimit, LeavesRoomForThePinsOfAMachine) {
  EXPECT_NEAR(fill(10ms), kMost, 2);
  EXPECT_EQ(save(last_ + 1, /*pin=*/true), WriteOutcome::kNoRoomForPins);
  EXPECT_EQ(save(1, /*pin=*/true), WriteOutcome::kAlreadyThere);
  EXPECT_EQ(save_more(kInAPool, /*pin=*/false), kInAPool);
  EXPECT_EQ(save(last_, /*pin=*/true), WriteOutcome::kNoRoomForPins);
}

TEST_F(PinLimit, HoldsAgainstABurst) {
  EXPECT_NEAR(fill(0ms), kMost, 2);
}

TEST_F(PinLimit, IsTheSameWhileAnOwnerIsDead) {
  ASSERT_EQ(save_more(kMost * 3 / 4, /*pin=*/true), kMost * 3 / 4);
  rig_.end(2);
  rig_.pass(10s);
  EXPECT_NEAR(fill(10ms), kMost, 2);
}

TEST_F(PinLimit, AdmitsAsManyAsWereDeleted) {
  fill(10ms);
  for (uint64_t number = 1; number <= 20; ++number) {
    ASSERT_TRUE(rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {key(number)}}));
  }
  EXPECT_NEAR(fill(10ms), kMost + 20, 2);
}

class NoPinLimit : public PinRoomTest {
 protected:
  NoPinLimit() : PinRoomTest(2, 0) {}
};

TEST_F(NoPinLimit, AppliesToAsManyMachinesAsCopies) {
  EXPECT_EQ(save_more(kInAPool * 7 / 8, /*pin=*/true), kInAPool * 7 / 8);
}

}  // namespace
}  // namespace poolkv
