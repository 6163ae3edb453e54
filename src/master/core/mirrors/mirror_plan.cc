#include "master/core/mirrors/mirror_plan.h"

#include <absl/container/flat_hash_map.h>

#include "base/scramble.h"

namespace poolkv::master {
namespace {

struct Plannable {
  const Roster::Entry* entry = nullptr;
  uint64_t seed = 0;
  size_t shards = 0;  // That it has been given so far.
};

std::vector<Plannable> live_owners(const Roster& roster) {
  std::vector<Plannable> owners;
  absl::flat_hash_map<uint32_t, uint32_t> on_machine;
  for (const Roster::Entry& entry : roster.entries) {
    if (entry.state == protocol::OwnerState::kLive) {
      const uint64_t seed = uint64_t{entry.machine} << 32 | on_machine[entry.machine]++;
      owners.push_back({&entry, scramble(seed)});
    }
  }
  return owners;
}

}  // namespace

Separation separation(const Roster& roster, const Roster::Entry& one, const Roster::Entry& other) {
  if (one.machine == other.machine) {
    return Separation::kSameMachine;
  }
  return protocol::clash(*one.zone, *other.zone, *roster.oversized_zone) ? Separation::kSameZone
                                                                         : Separation::kApart;
}

std::vector<Incarnation> planned_mirrors(const Roster& roster, GroupId shard, size_t shards) {
  std::vector<Plannable> owners = live_owners(roster);
  if (owners.empty()) {
    return {};
  }
  const size_t share = (kMirrorsOfAShard * shards + owners.size() - 1) / owners.size();
  std::vector<const Roster::Entry*> chosen;
  for (uint64_t planned = 1; planned <= raw(shard); ++planned) {
    chosen.clear();
    const auto merit = [&](const Plannable& owner) {
      Separation least = Separation::kApart;
      for (const Roster::Entry* other : chosen) {
        least = std::min(least, separation(roster, *owner.entry, *other));
      }
      const auto excess = static_cast<int64_t>(std::max(owner.shards + 1, share) - share);
      return std::tuple(least, -excess, scramble(owner.seed + planned));
    };
    while (chosen.size() < kMirrorsOfAShard) {
      Plannable& best = *std::ranges::max_element(owners, {}, merit);
      if (std::get<Separation>(merit(best)) == Separation::kSameMachine) {
        break;
      }
      ++best.shards;
      chosen.push_back(best.entry);
    }
  }
  std::vector<Incarnation> mirrors;
  std::ranges::transform(chosen, std::back_inserter(mirrors), &Roster::Entry::incarnation);
  return mirrors;
}

}  // namespace poolkv::master
