#include "master/core/shard_leader/drain_line.h"

#include <gtest/gtest.h>

namespace poolkv::master {
namespace {

TEST(DrainLine, AnOwnerKeepsItsTurnUntilItsUnpinnedValuesHaveMovedToo) {
  using enum protocol::OwnerState;
  FleetState fleet;
  ServingLeases leases(GroupId{1});
  Roster roster;
  std::vector<Digest> cleared;
  const auto add = [&](const std::string& name, protocol::OwnerState state, protocol::Fill fill) {
    fleet.apply(successor(fleet.facts().version),
                protocol::Register{{.name = name, .machine = name, .pool_bytes = kGiB}});
    const Incarnation owner = fleet.facts().newest;
    roster.entries.push_back({owner, state});
    leases.open(owner, Epoch{1}, {}, Time{}, cleared);
    leases.note_fill(owner, fill);
    return owner;
  };
  const Incarnation next = add("next", kDraining, {.pinned = 85, .saved = 97});
  const Incarnation first = add("first", kDraining, {.pinned = 0, .saved = 12});
  const Incarnation added = add("added", kLive, {.pinned = 85, .saved = 85});

  DrainLine line(fleet, leases);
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
