#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

// The first owner has one copy, and is restarted on its pool.
class InheritanceTest : public testing::Test {
 protected:
  void erase_value() {
    ASSERT_TRUE(rig_.call(1, protocol::Erase{{}, rig_.now() + 5s, {entry_.row.key}}));
  }

  size_t blocks() { return rig_.owner(0).copies().size(); }

  void expect_room_kept_until(Time end) {
    erase_value();
    ASSERT_LT(rig_.now(), end - 1s);
    rig_.pass(end - 100ms - rig_.now());
    EXPECT_EQ(blocks(), 1);
    rig_.pass(300ms);
    EXPECT_EQ(blocks(), 0);
    EXPECT_TRUE(rig_.rows(0).empty());
  }

  Rig rig_{Rig::kOwners, 2s, /*has_keepers=*/true};
  const owner::CopyTable::Entry entry_ = rig_.rows(0).at(0);
};

TEST_F(InheritanceTest, ACopyKeepsItsSlotItsPlaceAndItsAge) {
  ASSERT_TRUE(rig_.owner(0).announce_restart(rig_.now()));
  rig_.pass(2s);
  const Time used = rig_.rows(0).at(0).age.used;
  rig_.restart(0, {});
  rig_.pass(1s);
  const owner::Copy* copy = rig_.owner(0).copies().peek(entry_.row.value);
  ASSERT_NE(copy, nullptr);
  EXPECT_EQ(copy->role, owner::Role::kSaved);
  EXPECT_EQ(copy->slot, entry_.slot);
  EXPECT_EQ(rig_.rows(0).at(0).row, entry_.row);
  EXPECT_NE(used, Time{});
  EXPECT_EQ(rig_.rows(0).at(0).age.used, used);
}

TEST_F(InheritanceTest, AnEndedValueLeavesTheTableThoughAViewKeepsItsRoom) {
  rig_.leases(0) = {entry_.slot};
  erase_value();
  ASSERT_EQ(rig_.rows(0).size(), 1);
  EXPECT_EQ(rig_.rows(0)[0].row.value, WriteId{});
  EXPECT_EQ(rig_.rows(0)[0].row.offset, entry_.row.offset);
}

TEST_F(InheritanceTest, RoomStaysWhileTheOldIndexMayGiveHits) {
  const Time end = rig_.now() + 5s;
  rig_.restart(0, {.hits_end = end});
  expect_room_kept_until(end);
}

TEST_F(InheritanceTest, RoomStaysWhileAReceiverMayBelieveItEvenThroughASecondRestart) {
  const Time end = rig_.now() + 10s;
  const Incarnation source = rig_.owner(0).report(rig_.now()).incarnation;
  rig_.ask(0, {source, entry_.row.key, entry_.row.value, entry_.row.size});
  rig_.restart(0, {.transfers_end = end});
  rig_.restart(0, {.transfers_end = end});
  expect_room_kept_until(end);
}

TEST_F(InheritanceTest, RoomThatWasSentFromEarlierIsFreeAtOnce) {
  rig_.restart(0, {.transfers_end = Time::max()});
  erase_value();
  rig_.pass(1s);
  EXPECT_EQ(blocks(), 0);
}

TEST_F(InheritanceTest, AReservationStaysUntilItsWorkerIsGone) {
  constexpr WorkerId kWorker{1};
  ASSERT_TRUE(rig_.reserve({5, 5}));
  for (int restarts = 0; restarts < 2; ++restarts) {
    rig_.restart(0, {.workers = {kWorker}});
    rig_.pass(30s);
  }
  EXPECT_EQ(blocks(), 2);
  rig_.owner(0).on_worker_gone(kWorker, rig_.now());
  rig_.pass(100ms);
  EXPECT_EQ(blocks(), 1);
}

}  // namespace
}  // namespace poolkv
