#include "master/core/membership/shard_map.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/codec.h"
#include "master/core/membership/fleet_state.h"

namespace poolkv::master {
namespace {

constexpr protocol::Settings kSettings{
    .shard_replicas = 3, .shards = 48, .accepts_loss_by_a_minority = true};

std::vector<protocol::MasterInfo> masters(uint32_t count) {
  std::vector<protocol::MasterInfo> list;
  for (uint32_t id = 1; id <= count; ++id) {
    list.push_back({MasterId{id}});
  }
  return list;
}

struct Share {
  int replicas = 0;
  int leads = 0;
};

std::map<MasterId, Share> shares_of(const ShardMap& map) {
  std::map<MasterId, Share> shares;
  for (const consensus::GroupPlacement& shard : std::span(map).subspan(1)) {
    EXPECT_EQ(std::set(shard.voters.begin(), shard.voters.end()).size(), 3);
    ++shares[shard.voters.front()].leads;
    for (const MasterId voter : shard.voters) {
      ++shares[voter].replicas;
    }
  }
  return shares;
}

ShardMap gathered(const ShardMap& map, uint32_t count) {
  return balance(map, kSettings, masters(count), Leaders::kGathered);
}

TEST(ShardMap, GatheredShardsHaveTheSameLeaderAndTransferTargetsButNotThoseOfTheRoot) {
  const ShardMap map = gathered({}, 3);
  for (const consensus::GroupPlacement& shard : std::span(map).subspan(1)) {
    EXPECT_EQ(shard.voters, map[1].voters);
  }
  EXPECT_NE(map[1].voters[0], map[0].voters[0]);
  EXPECT_NE(map[1].voters[1], map[0].voters[0]);
}

TEST(ShardMap, AMasterThatJoinsTakesNoGatheredShard) {
  const ShardMap before = gathered({}, 3);
  EXPECT_TRUE(have_same_leaders(before, balance(before, {}, masters(4), Leaders::kGathered)));
}

// The root works the map out again after each of its entries, and so after each new map.
TEST(ShardMap, LeadersComeToRestAtOnce) {
  for (uint32_t count = 1; count <= 12; ++count) {
    ShardMap map;
    for (const Leaders leaders : {Leaders::kGathered, Leaders::kSpread, Leaders::kGathered}) {
      map = balance(map, kSettings, masters(count), leaders);
      EXPECT_TRUE(have_same_leaders(map, balance(map, kSettings, masters(count), leaders)))
          << count;
    }
  }
}

TEST(ShardMap, AFleetWhoseSizeWaversKeepsItsLeaders) {
  const ShardMap spread = balance({}, kSettings, masters(3));
  EXPECT_EQ(leaders_for(31, 32, gathered({}, 3)), Leaders::kGathered);
  EXPECT_EQ(leaders_for(32, 32, gathered({}, 3)), Leaders::kSpread);
  EXPECT_EQ(leaders_for(24, 32, spread), Leaders::kSpread);
  EXPECT_EQ(leaders_for(23, 32, spread), Leaders::kGathered);
  EXPECT_EQ(leaders_for(0, 0, {}), Leaders::kSpread);
}

TEST(ShardMap, StaysEvenAsMastersJoinAndMovesOnlyTheNewcomersShare) {
  ShardMap map = balance({}, kSettings, masters(3));
  for (uint32_t count = 4; count <= 12; ++count) {
    const ShardMap before = std::exchange(map, balance(map, kSettings, masters(count)));
    const auto shares = shares_of(map);
    ASSERT_EQ(shares.size(), count);
    for (const auto& [master, share] : shares) {
      EXPECT_NEAR(share.replicas, 144.0 / count, 1) << count;
      EXPECT_NEAR(share.leads, 48.0 / count, 2) << count;
    }
    double moved = 0;
    for (size_t shard = 1; shard < map.size(); ++shard) {
      for (const MasterId voter : map[shard].voters) {
        moved += std::ranges::count(before[shard].voters, voter) == 0 ? 1 : 0;
      }
    }
    EXPECT_LE(moved, 1.5 * 144 / count) << count;
  }
}

TEST(ShardMap, EveryGroupOutlivesAnyMinorityAsAFleetGrowsAndShrinks) {
  for (const uint8_t founded_with : {0, 1, 3, 5}) {
    const protocol::Settings settings{.shard_replicas = founded_with};
    ShardMap map;
    for (const uint32_t count : {1, 2, 3, 4, 5, 6, 7, 8, 9, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3}) {
      map = balance(map, settings, masters(count));
      for (const consensus::GroupPlacement& group : map) {
        const size_t voters = group.voters.size();
        EXPECT_EQ(std::set(group.voters.begin(), group.voters.end()).size(), voters);
        EXPECT_EQ((voters - 1) / 2, (count - 1) / 2) << count;
      }
    }
  }
}

TEST(ShardMap, ALeavingMasterKeepsNoShardButStillHearsTheRoot) {
  std::vector<protocol::MasterInfo> list = masters(4);
  const ShardMap before = balance({}, kSettings, list);
  list[0].leaving = true;
  const ShardMap map = balance(before, kSettings, list);
  EXPECT_FALSE(shares_of(map).contains(list[0].id));
  EXPECT_EQ(map[raw(kRootGroup)].observers, std::vector{list[0].id});
}

TEST(ShardMap, AReplicaTakesTheMapFromTheLogAndNeverWorksOneOut) {
  const ShardMap first = balance({}, kSettings, masters(3));
  const ShardMap unusual(first.size(), {.voters = {MasterId{2}}});
  FleetState state;
  state.apply(LogIndex{2}, FoundFleet{kSettings, masters(3), first});
  state.apply(LogIndex{3}, protocol::Order{protocol::Action::kAddMaster, "m4"});
  state.apply(LogIndex{4}, protocol::Order{protocol::Action::kAddMaster, "m5"});
  state.apply(LogIndex{5}, SetShardMap{LogIndex{3}, unusual});
  EXPECT_EQ(encode(state.facts().shard_map), encode(first));

  state.apply(LogIndex{6}, SetShardMap{LogIndex{4}, unusual});
  EXPECT_EQ(encode(state.facts().shard_map), encode(unusual));
}

}  // namespace
}  // namespace poolkv::master
