// What a new run makes of the rows that it finds, and where new values then go.
#include "owner/core/disk/disk_copies.h"

#include <gtest/gtest.h>

#include "owner/space/tuning.h"
#include "unit/cores/memory_drive.h"

namespace poolkv::owner {
namespace {

// Two rows are found. The one within a quota is reclaimed first.
class InheritedRows : public testing::Test {
 protected:
  static constexpr protocol::NamespaceId kCalm{1};
  static constexpr DiskRowId kUnreserved{0};
  static constexpr DiskRowId kProtected{1};

  InheritedRows() {
    state_.settings.shards = 1;
    state_.settings.replicas = 1;
    state_.identity.pool_bytes = kMiB;
    disk_.restore({}, {row(kUnreserved, protocol::kDefaultNamespace), row(kProtected, kCalm)});
    reclaim(kProtected);
  }

  static DiskRow row(DiskRowId id, protocol::NamespaceId space) {
    return {.id = id,
            .value = {.key = {raw(id), 1}, .id = {Incarnation{1}, raw(id)}, .size = kDiskPageBytes},
            .generation = protocol::NamespaceGeneration::of(space, 0),
            .runs = {{raw(id), 1}}};
  }

  DiskCopy& copy_of(DiskRowId id) { return *disk_.find({Incarnation{1}, raw(id)}); }

  void reclaim(DiskRowId id) {
    disk_.claim(copy_of(id));
    disk_.save(copy_of(id));
  }

  void plan(bool is_known) { disk_.follow({is_known, kMiB, {{kCalm, kMiB, kDiskPageBytes}}}); }

  LocalState state_{.now = Time{1s}};
  MemoryDrive drive_{kMiB};
  DiskCopies disk_{state_,
                   std::array<Drive*, 1>{&drive_},
                   {std::identity(), [](WriteId) { return false; }, [](WriteId) {}}};
};

TEST_F(InheritedRows, NoneGoesBeforeTheFirstPlanOfQuotas) {
  reclaim(kUnreserved);
  plan(/*is_known=*/false);
  EXPECT_TRUE(disk_.awaits_victim());
  plan(/*is_known=*/true);
  EXPECT_FALSE(disk_.awaits_victim());
}

TEST_F(InheritedRows, OneThatIsBeingReclaimedKeepsItsTurn) {
  plan(/*is_known=*/true);
  EXPECT_TRUE(disk_.awaits_victim());
  reclaim(kUnreserved);
  EXPECT_FALSE(disk_.awaits_victim());
  EXPECT_EQ(disk_.next_victim(), &copy_of(kUnreserved));
}

TEST_F(InheritedRows, OneThatNobodyReclaimsDoesNotStopAllWrites) {
  plan(/*is_known=*/true);
  state_.now += kVictimKeepsTurn;
  EXPECT_FALSE(disk_.awaits_victim());
  EXPECT_EQ(disk_.next_victim(), &copy_of(kProtected));
}

// Every other page has a pin.
class ScatteredPages : public testing::Test {
 protected:
  ScatteredPages() { state_.settings.shards = 1; }

  static DiskRow pin(uint32_t id, uint32_t value, uint32_t page) {
    return {.id = DiskRowId{id},
            .value = {.key = {value, 1}, .id = {Incarnation{1}, value}, .size = 1},
            .is_pinned = true,
            .runs = {{page, 1}}};
  }

  std::vector<DiskRow> pins() const {
    std::vector<DiskRow> rows;
    for (uint32_t id = 0; id < disk_.pages() / 2; ++id) {
      rows.push_back(pin(id, id, 2 * id));
    }
    return rows;
  }

  DiskCopy* add(uint64_t size) {
    const protocol::Value value{.id = {Incarnation{2}, ++last_},
                                .size = static_cast<uint32_t>(size)};
    return disk_.add({}, {.value = value}, {}, {});
  }

  LocalState state_{.now = Time{1s}, .format = Format::k13};
  MemoryDrive drive_{kMiB};
  DiskCopies disk_{state_,
                   std::array<Drive*, 1>{&drive_},
                   {std::identity(), [](WriteId) { return false; }, [](WriteId) {}}};
  uint64_t last_ = 0;
};

TEST_F(ScatteredPages, HoldAPaddedValueBetweenPins) {
  disk_.restore({}, pins());
  EXPECT_EQ(add(256 * kKiB + 1)->pages(), 80);
}

TEST_F(ScatteredPages, AreAllUsedBeforeTheRowsAre) {
  disk_.restore({}, pins());
  for (int round = 0; round < 100; ++round) {
    DiskCopy* copy = add(kMiB / 2);
    ASSERT_NE(copy, nullptr);
    EXPECT_EQ(disk_.free_pages(), 0);
    disk_.end(*copy);
  }
}

TEST_F(ScatteredPages, AreFreeAgainIfEmptyValuesHaveTakenTheRowsForTails) {
  disk_.restore({}, pins());
  for (uint32_t rows = disk_.pages() / 2; rows > 1; --rows) {
    ASSERT_NE(add(0), nullptr);
  }
  EXPECT_EQ(add((kRunsInRow + 1) * kDiskPageBytes), nullptr);
  EXPECT_EQ(disk_.free_pages(), disk_.pages() / 2);
  EXPECT_NE(add(kRunsInRow * kDiskPageBytes), nullptr);
}

TEST_F(ScatteredPages, KeepTheTailsOfAnEarlierRunFromNewValues) {
  DiskRow large = pin(0, 0, 0);
  large.tails = {DiskRowId{1}, DiskRowId{3}};
  disk_.restore({}, {large});
  EXPECT_EQ(add(1)->row.id, DiskRowId{2});
  EXPECT_EQ(add(1)->row.id, DiskRowId{4});
}

TEST_F(ScatteredPages, KeepBothRowsOfAPinThatTheReleaseBeforeWasMoving) {
  disk_.restore({}, {pin(1, 7, 10), pin(0, 7, 20)});
  ASSERT_EQ(disk_.spares().size(), 1);
  EXPECT_EQ(disk_.pinned_pages(), 1);
  disk_.switch_to(disk_.at(disk_.spares().begin()->second));
  EXPECT_EQ(disk_.find({Incarnation{1}, 7})->row.id, DiskRowId{0});
  EXPECT_EQ(disk_.pages_in_use(), 2);
  disk_.end(disk_.at(disk_.spares().begin()->second));
  EXPECT_EQ(disk_.pages_in_use(), 1);
  EXPECT_EQ(disk_.free_pages(), disk_.pages() - 1);
}

}  // namespace
}  // namespace poolkv::owner
