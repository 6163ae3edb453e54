// What an owner that stops may cost the others.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class DeparturesTest : public testing::Test {
 protected:
  static constexpr size_t kHosts = 3;
  static constexpr uint32_t kSize = 32 * kKiB;

  // Until the pools have this share between them.
  void fill(double share, bool pin = false) {
    for (uint64_t number = 1; 2.0 * number * kSize < share * kHosts * Rig::kPoolBytes; ++number) {
      protocol::Commit request = rig_.reserve({number << 54, number}, kSize).value();
      request.pin = pin;
      ASSERT_TRUE(rig_.call(0, request));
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
    for (size_t host = 0; host < kHosts; ++host) {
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

  Rig rig_{kHosts};
};

TEST_F(DeparturesTest, ARestartEvictsNothingAndDoesNotWaitForItsTimeout) {
  fill(0.85);
  const uint64_t before = evictions();
  rig_.owner(2).leave();
  ASSERT_TRUE(goes(2, 3s));
  rig_.restart(2);
  rig_.pass(5s);
  EXPECT_TRUE(rig_.owner(2).is_ready(rig_.now()));
  EXPECT_EQ(evictions(), before);
}

TEST_F(DeparturesTest, AnOrderedDrainEndsThoughItMustEvict) {
  fill(0.85);
  drain(2);
  EXPECT_TRUE(rig_.owner(2).report(rig_.now()).is_spent);
}

TEST_F(DeparturesTest, ADrainWhosePinsCannotAllFitCrowdsNobody) {
  fill(0.7, /*pin=*/true);
  const Percent most = std::max<Percent>(fill_of(1).pinned, master::kCrowdedWithPins);
  drain(2);
  EXPECT_LE(fill_of(1).pinned, most);
  EXPECT_GT(fill_of(1).pinned, most - 5);
}

TEST_F(DeparturesTest, OwnersThatAreStuckMakeWayForTheOldest) {
  fill(0.3, /*pin=*/true);
  rig_.owner(0).leave();
  rig_.owner(1).leave();
  rig_.set_latency(2, 1h);
  const auto owners = rig_.master().status(rig_.now()).owners;
  rig_.give({protocol::Action::kRemoveOwner, owners.at(2).member.identity.name});
  bool has_gone = false;
  for (const Time end = rig_.now() + 15s; !has_gone && rig_.now() < end;) {
    ASSERT_FALSE(goes(1, 50ms, /*is_overdue=*/true));
    has_gone = goes(0, 50ms, /*is_overdue=*/true);
  }
  EXPECT_TRUE(has_gone);
}

}  // namespace
}  // namespace poolkv
