#include "master/core/membership/shard_map.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <span>

namespace poolkv::master {

using consensus::GroupPlacement;

namespace {

struct Load {
  MasterId master{};
  size_t count = 0;
};

bool votes_in(const GroupPlacement& group, MasterId master) {
  return std::ranges::count(group.voters, master) > 0;
}

// The least loaded of the masters for which `eligible` holds. There must be one.
Load& lightest(std::vector<Load>& loads, auto eligible) {
  return *std::ranges::min_element(
      loads, {}, [&](const Load& load) { return std::pair(!eligible(load.master), load.count); });
}

void spread_replicas(std::span<GroupPlacement> shards, size_t replicas, std::vector<Load> loads) {
  const auto load_of = [&](MasterId id) { return std::ranges::find(loads, id, &Load::master); };
  for (GroupPlacement& shard : shards) {
    std::erase_if(shard.voters, [&](MasterId voter) { return load_of(voter) == loads.end(); });
    shard.voters.resize(std::min(shard.voters.size(), replicas));
    for (const MasterId voter : shard.voters) {
      ++load_of(voter)->count;
    }
  }
  const auto lightest_outside = [&](const GroupPlacement& shard) -> Load& {
    return lightest(loads, [&](MasterId master) { return !votes_in(shard, master); });
  };
  for (GroupPlacement& shard : shards) {
    while (shard.voters.size() < replicas) {
      Load& load = lightest_outside(shard);
      shard.voters.push_back(load.master);
      ++load.count;
    }
  }
  for (bool moved = replicas < loads.size(); std::exchange(moved, false);) {
    for (GroupPlacement& shard : shards) {
      const auto heaviest = std::ranges::max_element(
          shard.voters, {}, [&](MasterId voter) { return load_of(voter)->count; });
      Load& from = *load_of(*heaviest);
      Load& to = lightest_outside(shard);
      if (from.count > to.count + 1) {
        *heaviest = to.master;
        --from.count;
        ++to.count;
        moved = true;
      }
    }
  }
}

using Leads = std::map<MasterId, size_t>;

MasterId leader_of(const GroupPlacement& group) {
  return group.voters.empty() ? MasterId{} : group.voters.front();
}

std::span<const GroupPlacement> shards_of(const ShardMap& map) {
  return std::span(map).subspan(map.empty() ? 0 : 1);
}

Leads count_leads(std::span<const GroupPlacement> shards) {
  Leads leads;
  for (const GroupPlacement& shard : shards) {
    ++leads[leader_of(shard)];
  }
  return leads;
}

// Passes one of `from`'s shards to a master that leads fewer than `limit`, if need be through a
// chain of others that each take one and pass one on.
bool pass_one_on(std::span<GroupPlacement> shards, Leads& leads, MasterId from, size_t limit,
                 std::set<MasterId>& tried) {
  tried.insert(from);
  for (const bool through_others : {false, true}) {
    for (GroupPlacement& shard : shards) {
      for (MasterId& transfer_target : shard.voters) {
        if (shard.voters.front() == from && !tried.contains(transfer_target) &&
            (through_others ? pass_one_on(shards, leads, transfer_target, limit, tried)
                            : leads[transfer_target] < limit)) {
          --leads[from];
          ++leads[transfer_target];
          std::swap(shard.voters.front(), transfer_target);
          return true;
        }
      }
    }
  }
  return false;
}

// A change of leader costs every owner its grants, so a shard keeps its own unless that has too
// many.
void spread_leaders(std::span<GroupPlacement> shards) {
  Leads leads = count_leads(shards);
  for (bool moved = true; std::exchange(moved, false);) {
    for (const auto& [master, count] : leads) {
      std::set<MasterId> tried;
      moved |= count > 1 && pass_one_on(shards, leads, master, count - 1, tried);
    }
  }
}

// A leader's shards have different transfer targets, so that its failure overloads nobody.
void spread_transfer_targets(std::span<GroupPlacement> shards) {
  Leads seen;
  for (GroupPlacement& shard : shards) {
    const auto transfer_targets = std::span(shard.voters).subspan(shard.voters.empty() ? 0 : 1);
    if (!transfer_targets.empty()) {
      std::ranges::sort(transfer_targets);
      const size_t turn = seen[shard.voters.front()]++ % transfer_targets.size();
      std::ranges::rotate(transfer_targets,
                          transfer_targets.begin() + static_cast<std::ptrdiff_t>(turn));
    }
  }
}

// Whoever leads most comes first. Ties go against the root's order, so that one failure does not
// take both leaders.
void rank(std::vector<MasterId>& voters, const Leads& leads,
          const std::vector<protocol::MasterInfo>& masters) {
  std::ranges::sort(voters, std::greater(), [&](MasterId voter) {
    return std::pair(leads.contains(voter) ? leads.at(voter) : 0,
                     std::ranges::find(masters, voter, &protocol::MasterInfo::id));
  });
}

// All shards rank their voters alike, so they stay together through a failover.
void gather_leaders(std::span<GroupPlacement> shards, Leads leads,
                    const std::vector<protocol::MasterInfo>& masters) {
  // Where no master has every shard, the ranks themselves change, and may take a few turns to
  // settle.
  for (bool has_changed = true; has_changed;) {
    for (GroupPlacement& shard : shards) {
      rank(shard.voters, leads, masters);
    }
    const Leads before = std::exchange(leads, count_leads(shards));
    has_changed = leads != before;
  }
}

bool are_gathered(std::span<const GroupPlacement> shards) {
  return std::ranges::any_of(count_leads(shards) | std::views::values,
                             [&](size_t count) { return 3 * count > 2 * shards.size(); });
}

}  // namespace

Leaders leaders_for(size_t owners, size_t spread_from, const ShardMap& current) {
  const bool is_spread = !current.empty() && !are_gathered(shards_of(current));
  const size_t threshold = spread_from - (is_spread ? spread_from / 4 : 0);
  return owners < threshold ? Leaders::kGathered : Leaders::kSpread;
}

bool have_same_leaders(const ShardMap& one, const ShardMap& other) {
  return std::ranges::equal(one, other, {}, leader_of, leader_of);
}

ShardMap balance(ShardMap map, const protocol::Settings& settings,
                 const std::vector<protocol::MasterInfo>& masters, Leaders leaders) {
  const Leads leads = count_leads(shards_of(map));
  map.resize(size_t{settings.shards} + 1);
  const size_t shard_voters = protocol::voters_of_a_shard(
      settings, std::ranges::count(masters, false, &protocol::MasterInfo::leaving));
  const size_t root_voters = std::max(shard_voters, protocol::kUsualVoters);
  // Every master follows the root, since that is how it learns the members and this map.
  GroupPlacement& root = map[raw(kRootGroup)] = {};
  std::vector<Load> loads;
  for (const protocol::MasterInfo& master : masters) {
    const bool votes = !master.leaving && root.voters.size() < root_voters;
    (votes ? root.voters : root.observers).push_back(master.id);
    if (!master.leaving) {
      loads.push_back({master.id});
    }
  }
  const auto shards = std::span(map).subspan(1);
  spread_replicas(shards, shard_voters, loads);
  if (leaders == Leaders::kGathered) {
    gather_leaders(shards, leads, masters);
  } else {
    spread_leaders(shards);
    spread_transfer_targets(shards);
  }
  return map;
}

}  // namespace poolkv::master
