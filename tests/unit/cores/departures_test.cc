// What an owner that stops may cost the others.
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::WriteOutcome;

class DeparturesTest : public testing::Test {
 protected:
  static constexpr uint32_t kSize = 32 * kKiB;

  explicit DeparturesTest(size_t hosts = 3, size_t spares = 0)
      : hosts_(hosts), rig_(hosts + spares) {}

  WriteOutcome put(uint64_t number, bool pin) {
    protocol::Commit request = rig_.reserve({number << 54, number}, kSize).value();
    request.pin = pin;
    return std::get<protocol::WriteDone>(rig_.call(0, request).value()).outcomes.at(0);
  }

  // Until the pools have this share between them.
  void fill(double share, bool pin = false) {
    for (uint64_t number = 1; 2.0 * number * kSize < share * hosts_ * Rig::kPoolBytes; ++number) {
      if (put(number, pin) == WriteOutcome::kNoRoomForPins) {
        rig_.pass(1s);  // Pins that are rebalanced use allowances up, until the next heartbeat.
        ASSERT_EQ(put(number, pin), WriteOutcome::kApplied);
      }
      rig_.pass(50ms);
    }
    rig_.pass(1s);
  }

  bool goes(size_t host, Duration span, bool is_overdue = false) {
    for (const Time end = rig_.now() + span; rig_.now() < end; rig_.pass(50ms)) {
      if (rig_.owner(host).try_to_go(is_overdue, rig_.now())) {
        return true;
      }
    }
    return false;
  }

  uint64_t evictions() {
    uint64_t count = 0;
    for (size_t host = 0; host < hosts_; ++host) {
      count += rig_.owner(host).report(rig_.now()).evictions;
    }
    return count;
  }

  protocol::Fill fill_of(size_t host) { return rig_.owner(host).copies().space().fill(); }

  void drain(size_t host) {
    const auto owners = rig_.master().status(rig_.now()).owners;
    rig_.give({protocol::Action::kDrainOwner, owners.at(host).member.identity.name});
    rig_.pass(5s);
  }

  size_t hosts_;
  Rig rig_;
};

// Pins go beyond their limit only if a machine is retired.
class DeparturesAmongManyPins : public DeparturesTest {
 protected:
  DeparturesAmongManyPins() : DeparturesTest(3, /*spares=*/1) {}

  void overfill(double share) {
    fill(share, /*pin=*/true);
    drain(3);
    ASSERT_EQ(fill_of(3).pinned, 0);
    rig_.end(3);
    rig_.give({protocol::Action::kRemoveOwner, "3"});
    rig_.pass(1s);
  }
};

TEST_F(DeparturesTest, AStopLeavesNoCopyBehindThoughItMustEvict) {
  fill(0.85);
  rig_.owner(2).leave();
  ASSERT_TRUE(goes(2, 5s));
  EXPECT_EQ(fill_of(2).saved, 0);
  EXPECT_GT(fill_of(0).saved, 80) << "it evicts little more than it must";
  rig_.restart(2);
  rig_.pass(5s);
  EXPECT_TRUE(rig_.owner(2).is_ready(rig_.now()));
}

TEST_F(DeparturesAmongManyPins, AStopMovesAllPinsThatFit) {
  overfill(0.62);
  rig_.owner(2).leave();
  ASSERT_TRUE(goes(2, 5s));
  EXPECT_EQ(fill_of(2).pinned, 0);
}

TEST_F(DeparturesAmongManyPins, AStopWhosePinsCannotAllFitCrowdsNobodyWhileItIsExpectedBack) {
  overfill(0.7);
  const Percent most = std::max<Percent>(fill_of(1).pinned, master::kCrowdedWithPins);
  rig_.owner(2).leave();
  ASSERT_FALSE(goes(2, 5s));
  rig_.end(2);
  rig_.pass(protocol::kRepairAfterRestart / 2);
  EXPECT_LE(fill_of(1).pinned, most);
  rig_.pass(protocol::kRepairAfterRestart);
  EXPECT_GT(fill_of(1).pinned, 95);
}

TEST_F(DeparturesTest, AnOrderedDrainEndsThoughItMustEvict) {
  fill(0.85);
  drain(2);
  EXPECT_TRUE(rig_.owner(2).report(rig_.now()).is_spent);
}

TEST_F(DeparturesAmongManyPins, ADrainWhosePinsCannotAllFitCrowdsNobody) {
  overfill(0.7);
  const Percent most = std::max<Percent>(fill_of(1).pinned, master::kCrowdedWithPins);
  drain(2);
  EXPECT_LE(fill_of(1).pinned, most);
  EXPECT_GT(fill_of(1).pinned, most - 5);
}

TEST_F(DeparturesTest, OwnersThatAreStuckMakeWayForTheOldest) {
  fill(0.3, /*pin=*/true);
  rig_.owner(0).leave();
  rig_.owner(1).leave();
  rig_.end(2);
  rig_.give({.action = protocol::Action::kRemoveOwner, .name = "2", .is_forced = true});
  bool has_gone = false;
  for (const Time end = rig_.now() + 15s; !has_gone && rig_.now() < end;) {
    ASSERT_FALSE(goes(1, 50ms, /*is_overdue=*/true));
    has_gone = goes(0, 50ms, /*is_overdue=*/true);
  }
  EXPECT_TRUE(has_gone);
}

class RollingRestart : public DeparturesTest {
 protected:
  RollingRestart() : DeparturesTest(12) {}
};

TEST_F(RollingRestart, OnlyTheFirstStopEvictsFromFullPools) {
  fill(1.3);
  for (size_t host = 0; host < hosts_; ++host) {
    const uint64_t before = evictions();
    rig_.owner(host).leave();
    ASSERT_TRUE(goes(host, 10s));
    EXPECT_EQ(evictions() > before, host == 0) << host << ": " << evictions() - before;
    rig_.restart(host);
    rig_.pass(3s);
  }
}

}  // namespace
}  // namespace poolkv
