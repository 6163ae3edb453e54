#include "master/core/shard_map.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace poolkv::master {
namespace {

size_t spread_of(const std::map<MasterId, size_t>& counts) {
  const auto [least, most] =
      std::ranges::minmax_element(counts, {}, [](const auto& item) { return item.second; });
  return most->second - least->second;
}

void expect_even(const ShardMap& map, const std::vector<protocol::MasterInfo>& masters) {
  std::map<MasterId, size_t> leads;
  std::map<MasterId, size_t> replicas;
  for (const protocol::MasterInfo& master : masters) {
    leads[master.id] = replicas[master.id] = 0;
  }
  for (const consensus::GroupPlacement& shard : std::span(map).subspan(1)) {
    ++leads.at(shard.voters.front());
    for (const MasterId voter : shard.voters) {
      ++replicas.at(voter);
    }
  }
  EXPECT_LE(spread_of(leads), 1) << masters.size() << " masters";
  EXPECT_LE(spread_of(replicas), 1) << masters.size() << " masters";
}

TEST(ShardMap, StaysEvenAsMastersComeAndGo) {
  for (const uint8_t shard_replicas : {3, 5}) {
    const protocol::Settings settings{.shard_replicas = shard_replicas};
    std::vector<protocol::MasterInfo> masters;
    ShardMap map;
    for (uint32_t id = 1; id <= 24; ++id) {
      masters.push_back({MasterId{id}});
      map = balance(map, settings, masters);
      expect_even(map, masters);
      expect_even(balance({}, settings, masters), masters);
    }
    while (masters.size() > 1) {
      masters.erase(masters.begin());
      map = balance(map, settings, masters);
      expect_even(map, masters);
    }
  }
}

}  // namespace
}  // namespace poolkv::master
