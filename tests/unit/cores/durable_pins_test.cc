// What keeps a pin on the disks through moves and power cuts, and its room in the pool after a
// boot.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

class DurablePins : public testing::Test {
 protected:
  static constexpr uint32_t kSize = 32 * kKiB;
  static constexpr uint64_t kInAPool = Rig::kPoolBytes / kSize;
  static constexpr uint64_t kOnADisk = 2 * kInAPool;

  explicit DurablePins(size_t owners = 2, bool has_keepers = false)
      : rig_(owners, 2s, has_keepers, kOnADisk * kSize) {}

  static Digest key(uint64_t number) { return {number << 54, number}; }

  bool save(uint64_t number, bool pin, uint32_t size = kSize) {
    std::optional<protocol::Commit> request = rig_.reserve(key(number), size);
    if (!request) {
      return false;
    }
    request->pin = pin;
    request->if_absent = true;
    const auto done = std::get<protocol::WriteDone>(rig_.call(0, *request).value());
    rig_.pass(10ms);
    return done.outcomes.at(0) == protocol::WriteOutcome::kApplied ||
           done.outcomes.at(0) == protocol::WriteOutcome::kAlreadyThere;
  }

  uint64_t save_more(uint64_t count, bool pin) {
    uint64_t saved = 0;
    for (; count > 0; --count) {
      saved += save(++last_, pin) ? 1 : 0;
    }
    rig_.pass(2s);
    return saved;
  }

  bool has(uint64_t number) {
    const protocol::Read read{
        .deadline = rig_.now() + 1s, .budget_bytes = kMiB, .keys = {key(number)}};
    return is_leased(std::get<protocol::ReadDone>(rig_.call(0, read).value()).results.at(0).status);
  }

  void expect_first(uint64_t count) {
    for (uint64_t number = 1; number <= count; ++number) {
      ASSERT_TRUE(has(number)) << number;
    }
  }

  // As if the masters had restarted too.
  void crash_all() {
    for (const size_t host : {0, 1}) {
      rig_.drive(host).label().master_runs = {protocol::MasterRun{1}};
      rig_.restart(host, {});
    }
    rig_.pass(5s);
  }

  void reclaim_disks() {
    ASSERT_TRUE(*rig_.owner(0).report(rig_.now()).awaits_order);
    rig_.give({protocol::Action::kReclaimDisks});
    rig_.pass(5s);
  }

  uint64_t copies_of(size_t host) {
    return rig_.master().status(rig_.now()).owners.at(host).copies;
  }

  uint64_t pins_on_disk(size_t host) {
    return std::ranges::count_if(rig_.drive(host).rows(), &owner::DiskRow::is_pinned);
  }

  Rig rig_;
  uint64_t last_ = 0;
};

TEST_F(DurablePins, KeepTheirRoomInThePoolUntilTheyAreLoaded) {
  const uint64_t old = save_more(kInAPool * 5 / 8, /*pin=*/true);
  crash_all();
  EXPECT_GT(save_more(old, /*pin=*/true), kInAPool / 4);
  reclaim_disks();
  expect_first(old);
}

TEST_F(DurablePins, KeepItThoughTheyWereWrittenUnpinned) {
  const uint64_t old = save_more(kInAPool * 5 / 8, /*pin=*/false);
  last_ = 0;
  ASSERT_EQ(save_more(old, /*pin=*/true), old);
  crash_all();
  save_more(old, /*pin=*/true);
  reclaim_disks();
  expect_first(old);
}

TEST_F(DurablePins, AreWrittenToAFullDiskThatAwaitsTheOrder) {
  save_more(kOnADisk + 8, /*pin=*/false);
  const uint64_t newest = last_;
  crash_all();
  ASSERT_EQ(save_more(32, /*pin=*/true), 32);
  for (uint64_t pin = newest + 1; pin <= last_; ++pin) {
    EXPECT_TRUE(rig_.drive(0).row_of(key(pin)) && rig_.drive(1).row_of(key(pin)));
  }
  EXPECT_GT(rig_.drive(0).rows().size(), kOnADisk - 8) << "no more give way than must";
  reclaim_disks();
  EXPECT_TRUE(has(newest));
}

TEST_F(DurablePins, AnUnclaimedRowGivesWayToAnyValue) {
  save_more(kOnADisk + 8, /*pin=*/false);
  const uint64_t old = last_;
  crash_all();
  ASSERT_EQ(save_more(32, /*pin=*/false), 32);
  reclaim_disks();
  for (uint64_t number = old - kOnADisk / 2; number <= last_; ++number) {
    EXPECT_TRUE(has(number)) << number;
  }
}

TEST_F(DurablePins, DoNotGiveWayThereThoughTheirRowsAreUnmarked) {
  save_more(kOnADisk - 16, /*pin=*/false);
  for (const size_t host : {0, 1}) {
    rig_.drive(host).set_holding_writes(true);
  }
  ASSERT_TRUE(save(1, /*pin=*/true));
  crash_all();
  for (const size_t host : {0, 1}) {
    rig_.drive(host).set_holding_writes(false);
    ASSERT_FALSE(rig_.drive(host).row_of(key(1))->is_pinned);
  }
  save_more(32, /*pin=*/true);
  reclaim_disks();
  EXPECT_TRUE(has(1));
}

class ALargePinAmongUnclaimedOnes : public DurablePins {
 protected:
  static constexpr uint64_t kLarge = 1023;

  ALargePinAmongUnclaimedOnes() {
    while (last_ < 2 * (kOnADisk * 7 / 8 - 4)) {
      EXPECT_TRUE(save(++last_, /*pin=*/true, /*size=*/1));
      EXPECT_TRUE(save(++last_, /*pin=*/false));
    }
    rig_.pass(2s);
    crash_all();
  }

  void save_large() {
    ASSERT_TRUE(save(kLarge, /*pin=*/true, 24 * kSize));
    rig_.pass(1s);
  }

  void expect_one_row_for_each_pin() {
    EXPECT_TRUE(rig_.drive(0).row_of(key(kLarge)));
    const auto key_of = [](const owner::DiskRow& row) { return row.value.key; };
    for (uint64_t pin = 1; pin < last_; pin += 2) {
      ASSERT_EQ(std::ranges::count(rig_.drive(0).rows(), key(pin), key_of), 1) << pin;
    }
  }
};

TEST_F(ALargePinAmongUnclaimedOnes, IsWrittenBeforeTheOrder) {
  save_large();
  expect_one_row_for_each_pin();
  reclaim_disks();
  for (uint64_t pin = 1; pin < last_; pin += 2) {
    ASSERT_TRUE(has(pin)) << pin;
  }
}

TEST_F(ALargePinAmongUnclaimedOnes, IsWrittenThoughTheOrderComesBeforeAnySync) {
  rig_.drive(0).set_holding_syncs(true);
  save_large();
  expect_one_row_for_each_pin();
  reclaim_disks();
  rig_.drive(0).set_holding_syncs(false);
  rig_.pass(5s);
  expect_one_row_for_each_pin();
}

TEST_F(ALargePinAmongUnclaimedOnes, IsWrittenThoughItsFirstWriteFails) {
  rig_.drive(0).set_full(true);
  save_large();
  rig_.drive(0).set_full(false);
  rig_.pass(5s);
  expect_one_row_for_each_pin();
}

class DurablePinsInKeptPools : public DurablePins {
 protected:
  DurablePinsInKeptPools() : DurablePins(2, /*has_keepers=*/true) {}
};

TEST_F(DurablePinsInKeptPools, TakeTheirRoomOnlyOnce) {
  save_more(kInAPool * 5 / 8, /*pin=*/true);
  rig_.hold_checks(true);
  crash_all();
  EXPECT_EQ(save_more(kInAPool / 8, /*pin=*/true), kInAPool / 8);
  rig_.hold_checks(false);
  rig_.pass(2s);
  EXPECT_EQ(save_more(kInAPool / 8, /*pin=*/true), kInAPool / 8);
}

class MovingPins : public DurablePins {
 protected:
  MovingPins() : DurablePins(3) {
    save_more(16, /*pin=*/true);
    held_ = copies_of(0);
    hold_syncs(true);
    rig_.owner(0).leave();
    rig_.pass(2s);
  }

  void hold_syncs(bool holds) {
    rig_.drive(1).set_holding_syncs(holds);
    rig_.drive(2).set_holding_syncs(holds);
  }

  uint64_t pinned_bytes() { return rig_.owner(0).report(rig_.now()).pinned_bytes; }

  uint64_t held_ = 0;
};

TEST_F(MovingPins, LeaveOneDiskOnlyOnceTheyAreDurableOnTheNext) {
  EXPECT_EQ(copies_of(0), held_);
  EXPECT_EQ(pins_on_disk(0), last_);
  hold_syncs(false);
  rig_.pass(100ms);
  EXPECT_EQ(pinned_bytes(), 0);
  rig_.pass(2s);
  EXPECT_EQ(pins_on_disk(0), 0);
}

TEST_F(MovingPins, DoNotWaitForGoodForSyncsThatHang) {
  bool has_gone = false;
  for (const Time end = rig_.now() + 5s; rig_.now() < end && !has_gone; rig_.pass(50ms)) {
    has_gone = rig_.owner(0).try_to_go(/*is_overdue=*/false, rig_.now());
  }
  EXPECT_TRUE(has_gone);
  EXPECT_EQ(copies_of(0), held_) << "they stay on its disk";
}

TEST_F(MovingPins, LeaveNoRowsIfTheyEndMeanwhile) {
  for (uint64_t pin = 1; pin <= last_; ++pin) {
    ASSERT_TRUE(rig_.call(1, protocol::Erase{{}, rig_.now() + 5s, {key(pin)}}));
  }
  hold_syncs(false);
  rig_.pass(1s);
  for (uint64_t pin = 1; pin <= last_; ++pin) {
    EXPECT_FALSE(rig_.drive(1).row_of(key(pin)) || rig_.drive(2).row_of(key(pin)));
  }
  EXPECT_EQ(pins_on_disk(0), 0);
}

TEST_F(MovingPins, LeaveNoRowsAfterAClear) {
  ASSERT_TRUE(rig_.call(1, protocol::Clear{{}, rig_.now() + 5s}));
  rig_.pass(2s);
  EXPECT_EQ(copies_of(0), 0);
  EXPECT_EQ(pins_on_disk(0), 0);
}

// The first two owners hold all pins, and the third's disk cannot be opened.
class PinsBesideABadDisk : public DurablePins {
 protected:
  static constexpr uint64_t kPins = 16;

  PinsBesideABadDisk() : DurablePins(4) {
    EXPECT_TRUE(rig_.call(0, protocol::Erase{{}, rig_.now() + 5s, {key(0)}}));  // The rig's own.
    rig_.end(2);
    rig_.end(3);
    rig_.pass(5s);
    EXPECT_EQ(save_more(kPins, /*pin=*/true), kPins);
    rig_.drive(2).set_unusable(true);
    rig_.restart(2);
    rig_.restart(3);
    rig_.pass(2s);
  }

  void stop_holders() {
    rig_.owner(0).leave();
    rig_.owner(1).leave();
    rig_.pass(15s);
  }

  // They can be read from the others' memory, and their former holders have kept every row.
  void expect_all_in_memory_and_on_the_old_disks() {
    EXPECT_EQ(copies_of(2) + copies_of(3), 2 * kPins);
    EXPECT_EQ(copies_of(0) + copies_of(1), 2 * kPins);
    EXPECT_EQ(pins_on_disk(0) + pins_on_disk(1), 2 * kPins);
  }
};

TEST_F(PinsBesideABadDisk, MoveToTheSoundOne) {
  rig_.owner(0).leave();
  rig_.pass(5s);
  EXPECT_EQ(copies_of(3), kPins);
}

TEST_F(PinsBesideABadDisk, KeepTheirLastDiskThoughATargetFailsOnlyAsTheyCome) {
  rig_.drive(3).set_holding_syncs(true);
  stop_holders();
  expect_all_in_memory_and_on_the_old_disks();
}

TEST_F(PinsBesideABadDisk, KeepTheirDisksHoweverLongThoseStayAway) {
  rig_.drive(3).set_full(true);
  stop_holders();
  rig_.end(0);
  rig_.end(1);
  rig_.pass(30s);
  expect_all_in_memory_and_on_the_old_disks();
  rig_.pass(90s);
  expect_all_in_memory_and_on_the_old_disks();
}

// The first two owners crash in turn, and their pins are repaired onto disks that take no writes.
class FormerHoldersWithKeptPools : public DurablePins {
 protected:
  static constexpr uint64_t kPins = 16;

  FormerHoldersWithKeptPools() : DurablePins(4, /*has_keepers=*/true) {
    rig_.end(2);
    rig_.end(3);
    rig_.pass(5s);
    EXPECT_EQ(save_more(kPins, /*pin=*/true), kPins);
    for (const size_t host : {2, 3}) {
      rig_.lose_pool(host);
      rig_.pass(2s);
      rig_.drive(host).set_full(true);
    }
    for (const size_t host : {0, 1}) {
      rig_.end(host);
      rig_.pass(30s);
    }
  }

  // The heirs claim their pools' copies, and become former holders before they have found a row.
  void cut_power_while_the_heirs_disks_open(Duration time_to_open = 2s) {
    for (const size_t host : {0, 1}) {
      rig_.drive(host).set_hanging(true);
      rig_.restart(host, {});
    }
    rig_.pass(300ms);
    rig_.lose_pool(2);
    rig_.lose_pool(3);
    rig_.pass(time_to_open);
    for (const size_t host : {0, 1}) {
      rig_.drive(host).set_hanging(false);
    }
    rig_.pass(10s);
  }
};

// Bug 1330.
TEST_F(FormerHoldersWithKeptPools, DisownNothingThatTheirDisksMayHave) {
  cut_power_while_the_heirs_disks_open();
  expect_first(kPins);
}

TEST_F(FormerHoldersWithKeptPools, AwaitTheirDisksHoweverLateThoseOpen) {
  cut_power_while_the_heirs_disks_open(60s);
  expect_first(kPins);
}

TEST_F(FormerHoldersWithKeptPools, FetchWhatADiskThatNeverOpensHas) {
  for (const size_t host : {0, 1}) {
    rig_.drive(host).set_hanging(true);
    rig_.restart(host, {});
  }
  rig_.pass(300ms);
  rig_.lose_pool(2);
  rig_.lose_pool(3);
  rig_.pass(2s);
  rig_.drive(1).set_hanging(false);
  rig_.pass(20s);
  EXPECT_TRUE(rig_.owner(0).is_ready(rig_.now()));
  rig_.end(1);
  expect_first(kPins);
}

TEST_F(FormerHoldersWithKeptPools, AwaitThemNoLongerOnceTheValuesHaveEnded) {
  for (const size_t host : {0, 1}) {
    rig_.drive(host).set_hanging(true);
    rig_.restart(host, {});
  }
  rig_.pass(300ms);
  rig_.lose_pool(2);
  rig_.lose_pool(3);
  rig_.pass(20s);
  ASSERT_FALSE(rig_.owner(0).is_ready(rig_.now()));
  for (uint64_t pin = 0; pin <= kPins; ++pin) {  // The first is the rig's own.
    ASSERT_TRUE(rig_.call(2, protocol::Erase{{}, rig_.now() + 5s, {key(pin)}}));
  }
  rig_.pass(10s);
  EXPECT_TRUE(rig_.owner(0).is_ready(rig_.now()));
}

TEST_F(FormerHoldersWithKeptPools, DisownWhatTheirDisksTurnOutToLack) {
  for (const size_t host : {0, 1}) {
    rig_.drive(host).clear(rig_.drive(host).row_of(key(kPins))->id);
  }
  cut_power_while_the_heirs_disks_open();
  expect_first(kPins - 1);
  const protocol::Read read{
      .deadline = rig_.now() + 1s, .budget_bytes = kMiB, .keys = {key(kPins)}};
  EXPECT_EQ(std::get<protocol::ReadDone>(rig_.call(0, read).value()).results.at(0).status,
            protocol::ReadStatus::kMissing);
}

}  // namespace
}  // namespace poolkv
