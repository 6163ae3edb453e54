// When a new run's disk knows enough to name a victim.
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
    disk_.restore({row(kUnreserved, protocol::kDefaultNamespace), row(kProtected, kCalm)});
    reclaim(kProtected);
  }

  static DiskRow row(DiskRowId id, protocol::NamespaceId space) {
    return {.id = id,
            .value = {.key = {raw(id), 1}, .id = {Incarnation{1}, raw(id)}, .size = kDiskPageBytes},
            .generation = protocol::NamespaceGeneration::of(space, 0),
            .runs = {{raw(id), 1}}};
  }

  void reclaim(DiskRowId id) {
    disk_.claim(disk_.at(id));
    disk_.save(disk_.at(id));
  }

  void plan(bool is_known) { disk_.follow({is_known, kMiB, {{kCalm, kMiB, kDiskPageBytes}}}); }

  LocalState state_{.now = Time{1s}};
  MemoryDrive drive_{kMiB};
  DiskCopies disk_{state_, &drive_, {std::identity(), [](WriteId) { return false; }}};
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
  EXPECT_EQ(disk_.next_victim(), &disk_.at(kUnreserved));
}

TEST_F(InheritedRows, OneThatNobodyReclaimsDoesNotStopAllWrites) {
  plan(/*is_known=*/true);
  state_.now += kVictimKeepsTurn;
  EXPECT_FALSE(disk_.awaits_victim());
  EXPECT_EQ(disk_.next_victim(), &disk_.at(kProtected));
}

}  // namespace
}  // namespace poolkv::owner
