#include "consensus/recovery/stoppage.h"

#include "consensus/replica.h"

namespace poolkv::consensus {

Stoppage find_stoppage(const Context& context,
                       const std::map<GroupId, std::unique_ptr<Replica>>& replicas, Time now) {
  Stoppage found{.linked = context.network.connected()};
  found.linked.push_back(context.options.self);
  const auto add_silent = [&](const std::vector<MasterId>& disks, std::vector<MasterId>& silent) {
    std::ranges::copy_if(disks, std::back_inserter(silent), [&](MasterId disk) {
      return !contains(found.linked, disk) && !contains(silent, disk);
    });
  };
  bool can_go_on = false;
  for (const auto& [group, replica] : replicas) {
    const Rejoin& rejoin = replica->rejoin();
    const bool is_outdated = replica->is_in_doubt() && rejoin.is_outdated();
    if (!replica->has_leader(now)) {
      found.lost += rejoin.is_lost() ? 1 : 0;
      found.outdated += is_outdated || replica->lacks_seen_entries() ? 1 : 0;
    }
    found.supplanted += replica->is_supplanted() ? 1 : 0;
    if (replica->awaits_census(now)) {
      found.waiting += replica->state().last() != EntryId{} && !rejoin.has_census() ? 1 : 0;
      add_silent(rejoin.awaited(), found.awaited);
      can_go_on |= rejoin.could_go_on_with_only(found.linked);
      found.is_ignored |=
          std::ranges::any_of(found.linked, std::bind_front(&Rejoin::is_ignored_by, &rejoin));
    }
  }
  std::ranges::copy_if(found.linked, std::back_inserter(found.rivals), [&](MasterId disk) {
    return std::ranges::any_of(replicas,
                               [&](const auto& item) { return item.second->is_rival(disk); });
  });
  if (found.waiting > 0) {
    std::ranges::copy(context.roll_call.awaited_owners(), std::back_inserter(found.awaited_owners));
    found.awaits_strangers = context.roll_call.awaits_strangers();
  }
  // A master that the root has dismissed hears of no later change, so its list means nothing.
  if (const auto root = context.placements.find(kRootGroup);
      root != context.placements.end() && replicas.contains(kRootGroup)) {
    add_silent(root->second.voters, found.unheard);
    add_silent(root->second.observers, found.unheard);
  }
  std::erase_if(found.unheard, [&](MasterId disk) { return has_name_of(found.linked, disk); });
  if (can_go_on) {
    add_silent(found.awaited, found.to_give_up);
    add_silent(found.unheard, found.to_give_up);
  }
  return found;
}

}  // namespace poolkv::consensus
