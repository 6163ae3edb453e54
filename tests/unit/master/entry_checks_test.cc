#include "master/core/entry_checks.h"

#include <gtest/gtest.h>

#include "base/format_mark.h"
#include "master/core/membership/bootstrap.h"
#include "master/core/shard_state/commands.h"

namespace poolkv::master {
namespace {

FoundFleet a_founding() {
  const Bytes entry =
      bootstrap_groups({.shards = 2}, {{founder_id("m0"), "m0", "host:1"}}).front().first_entry;
  return std::get<FoundFleet>(*decode_marked<RootCommand>(entry));
}

bool is_taken_by_root(const RootCommand& command) {
  return is_root_entry(encode_marked(command, kNewestFormat));
}

TEST(EntryChecks, AnEntryIsAWholeBatchOfItsGroupsCommands) {
  Bytes entry = encode_marked(ShardCommand{protocol::Put{}}, kNewestFormat);
  EXPECT_TRUE(is_shard_entry(entry));
  entry.pop_back();
  EXPECT_FALSE(is_shard_entry(entry));
  EXPECT_FALSE(is_root_entry(Bytes{std::byte{200}}));
}

TEST(EntryChecks, EveryGroupOfAMapHasVoters) {
  FoundFleet found = a_founding();
  EXPECT_TRUE(is_taken_by_root(found));
  EXPECT_TRUE(is_taken_by_root(SetShardMap{.map = found.shard_map}));
  found.shard_map.back().voters.clear();
  EXPECT_FALSE(is_taken_by_root(found));
  EXPECT_FALSE(is_taken_by_root(SetShardMap{.map = found.shard_map}));
}

TEST(EntryChecks, AFleetHasShardsAndAMasterThatStays) {
  FoundFleet found = a_founding();
  found.settings.shards = 0;
  EXPECT_FALSE(is_taken_by_root(found));
  found = a_founding();
  found.masters.front().leaving = true;
  EXPECT_FALSE(is_taken_by_root(found));
}

TEST(EntryChecks, ASnapshotsNamespacesLieAtTheirIds) {
  FleetState fleet;
  EXPECT_TRUE(can_be_restored(fleet.facts()));
  fleet.apply(LogIndex{2}, a_founding());
  fleet.apply(LogIndex{3}, protocol::NamespaceRequest{.name = "tenant"});
  FleetState::Facts facts = fleet.facts();
  EXPECT_TRUE(can_be_restored(facts));
  facts.namespaces->back().id = protocol::NamespaceId{9};
  EXPECT_FALSE(can_be_restored(facts));
}

TEST(EntryChecks, ARosterThatIsOutOfOrderIsSearchedWithinItsEntries) {
  const Roster roster{.entries = std::vector(50, Roster::Entry{Incarnation{7}})};
  EXPECT_EQ(roster.find(Incarnation{7}), &roster.entries.back());
}

}  // namespace
}  // namespace poolkv::master
