#include "master/core/shard_leader/drain_line.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "master/core/shard_leader/repair_targets.h"

namespace poolkv::master {
namespace {

class Drains : public testing::Test {
 protected:
  static constexpr auto kLive = protocol::OwnerState::kLive;
  static constexpr auto kDraining = protocol::OwnerState::kDraining;

  Incarnation add(const std::string& name, protocol::OwnerState state, protocol::Fill fill) {
    fleet.apply(successor(fleet.facts().version),
                protocol::Register{{.name = name, .machine = name, .pool_bytes = kGiB}});
    const Incarnation owner = fleet.facts().newest;
    roster.entries.push_back({owner, state});
    leases.open(owner, Epoch{1}, {}, Time{}, cleared);
    leases.note_fill(owner, fill);
    return owner;
  }

  FleetState fleet;
  ServingLeases leases{GroupId{1}};
  Roster roster;
  std::vector<Digest> cleared;
  Departures departures{roster, fleet, leases};
  DrainLine line{fleet, leases, departures};
};

TEST_F(Drains, NoneCrowdsAPoolByFiguresFromBeforeItsLatestPins) {
  const Incarnation leaver = add("leaver", kDraining, {.pinned = 40, .saved = 40});
  add("other", kLive, {.pinned = 40, .saved = 40});
  for (const Duration time : {0s, 1s}) {
    line.review(roster, Time{time});
    EXPECT_TRUE(line.is_hopeless(leaver)) << "both may be 70% pinned by now";
  }
  line.review(roster, Time{3s});
  EXPECT_FALSE(line.is_hopeless(leaver));
}

TEST_F(Drains, TheOnlySpareRoomIsUsedBeforeAnythingIsEvicted) {
  const Incarnation leaver = add("leaver", kDraining, {});
  for (int full = 0; full < 20; ++full) {
    add(std::to_string(full), kLive, {});
  }
  const Incarnation roomy = add("roomy", kLive, {.room = 1, .spare_bytes = uint64_t{kMiB}});
  const ZoneSpread zones(roster);
  RepairTargets targets(roster, zones, fleet, leases);
  targets.list();
  const protocol::Record record{.value = {.size = kMiB}, .holders = {leaver}};
  const RepairTargets::Errand errand{record, leaver, Purpose::kDrain};
  Random random(1);
  for (int tries = 0; tries < 20; ++tries) {
    ASSERT_EQ(targets.choose(errand, random.next())->owner, roomy);
  }
  EXPECT_TRUE(*targets.order(*targets.choose(errand, 0), errand, Time{}).must_not_evict);

  targets.on_failed(record.value.key, Time{});  // Another shard has taken it.
  EXPECT_FALSE(*targets.order(*targets.choose(errand, 0), errand, Time{}).must_not_evict);
}

TEST_F(Drains, TheOnlySpareRoomIsAwaitedThroughAStallButNotForEver) {
  const Incarnation leaver = add("leaver", kDraining, {});
  const Incarnation full = add("full", kLive, {});
  const Incarnation roomy = add("roomy", kLive, {.room = 1, .spare_bytes = uint64_t{kMiB}});
  const ZoneSpread zones(roster);
  RepairTargets targets(roster, zones, fleet, leases);
  targets.list();
  const protocol::Record record{.value = {.size = kMiB}, .holders = {leaver}};
  const RepairTargets::Errand errand{record, leaver, Purpose::kDrain};
  const auto stall_until = [&](Time now) {
    leases.extend(full, now);
    leases.expire(now, cleared);
    targets.expire(now);
  };
  targets.order(*targets.choose(errand, 0), errand, Time{});
  stall_until(Time{2s});
  EXPECT_EQ(targets.choose(errand, 0)->owner, roomy);
  EXPECT_TRUE(targets.is_busy(roomy));

  leases.extend(roomy, Time{2s});
  EXPECT_FALSE(targets.is_busy(roomy));
  EXPECT_TRUE(*targets.order(*targets.choose(errand, 0), errand, Time{2s}).must_not_evict);
  targets.on_changed(record.value.key, roomy);

  stall_until(Time{4s});
  EXPECT_EQ(targets.choose(errand, 0)->owner, roomy);
  stall_until(Time{8s});
  EXPECT_EQ(targets.choose(errand, 0)->owner, full);
}

TEST_F(Drains, AnOwnerKeepsItsTurnUntilItsUnpinnedValuesHaveMovedToo) {
  const Incarnation next = add("next", kDraining, {.pinned = 85, .saved = 97});
  const Incarnation first = add("first", kDraining, {.pinned = 0, .saved = 12});
  const Incarnation added = add("added", kLive, {.pinned = 85, .saved = 85});

  line.review(roster, Time{});
  EXPECT_FALSE(line.must_wait(first));
  EXPECT_TRUE(line.must_wait(next));

  // No room at all is no reason to take the first for stuck, though it has no pins.
  leases.note_fill(added, {.pinned = 100, .saved = 100});
  line.review(roster, Time{} + 1s);
  line.review(roster, Time{} + 1min);
  EXPECT_TRUE(line.must_wait(next));

  leases.note_fill(first, {});
  line.review(roster, Time{});
  EXPECT_FALSE(line.must_wait(next));
}

}  // namespace
}  // namespace poolkv::master
