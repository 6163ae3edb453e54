// Every reason that is known for which a put or a get could fail, or soon would.
#include <fmt/format.h>

#include <algorithm>

#include "admin/roll_call_text.h"
#include "admin/status.h"

namespace poolkv::admin {
namespace {

using protocol::OwnerState;
using protocol::OwnerStatus;
using Problems = std::vector<std::string>;

// Beyond this, a few slots and leases take the rest, and the host's puts and remote gets fail.
constexpr double kMostPinnedShare = 0.95;

void name_some(std::string_view what, const auto& all, Problems& found) {
  if (!all.empty()) {
    found.push_back(fmt::format("{}: {}", what, some_of({all.begin(), all.end()})));
  }
}

// A refusal comes first, since all that is said of that master and its groups follows from it.
void check_credentials(const FleetStatus& status, Problems& found) {
  for (const MasterSummary& master : status.masters) {
    const auto refusal = status.refusals.find(master.info.address);
    if (refusal != status.refusals.end() && master.state == MasterState::kUnreachable) {
      found.push_back(fmt::format(
          "the credentials that were given open no link to {}, so it counts as unreachable below, "
          "though it may be well ({})",
          master.info.name, refusal->second));
    }
  }
  std::set<std::string> ended;
  for (const auto& [name, credentials] : status.credentials()) {
    if (std::time(nullptr) >= credentials.ends_at) {
      ended.insert(name);
    }
  }
  name_some("nodes whose certificates have expired, so that no new link comes up", ended, found);
}

// The owners that object to one side have followed the other.
void check_fork(const FleetStatus& status, Problems& found) {
  const auto side = [&](size_t number) {
    std::set<std::string> owners;
    for (const MasterSummary& master : status.masters) {
      if (status.fork[1 - number].contains(master.info.name)) {
        owners.insert(master.objectors.begin(), master.objectors.end());
      }
    }
    return fmt::format("that of {}{}{}", fmt::join(status.fork[number], ", "),
                       owners.empty() ? "" : " with the owners ",
                       some_of({owners.begin(), owners.end()}));
  };
  if (!status.fork[0].empty()) {
    found.push_back(
        fmt::format("the fleet has two histories, which never merge: {}, and {}; start the masters "
                    "of the false one on empty disks and restart its owners with --fresh, or "
                    "format the fleet anew",
                    side(0), side(1)));
  }
}

// Masters that wait for the same share a sentence.
void check_roll_calls(const FleetStatus& status, Problems& found) {
  std::vector<protocol::RollCall> shared;
  for (const protocol::RollCall& call : status.roll_calls) {
    if (const auto same = std::ranges::find(shared, call.awaited, &protocol::RollCall::awaited);
        same != shared.end()) {
      same->master += ", " + call.master;
    } else {
      shared.push_back(call);
    }
  }
  std::ranges::transform(shared, std::back_inserter(found), sentence_for);
  if (std::ranges::none_of(shared, &protocol::RollCall::can_be_excused)) {
    name_some("masters that have not been heard, and may have what the stopped groups lack",
              status.unheard, found);
  }
}

void check_groups(const FleetStatus& status, Problems& found) {
  const std::vector<GroupId>& lost = status.lost_groups;
  const bool has_old_disks = std::ranges::any_of(status.masters, [](const MasterSummary& master) {
    return master.outdated + master.behind > 0;
  });
  if (!lost.empty() && status.unheard.empty() && has_old_disks) {
    found.push_back(fmt::format(
        "{} groups have stopped, because their disks lack changes or writes that have been seen; "
        "put the right disks back in the masters that lack them, and in no others, or restart with "
        "--fresh any owner that joined while a backup ran by itself. If groups stay without a "
        "leader after "
        "that, put the other disks back too, unless values were saved through the backups. "
        "Only if nothing helps, format the fleet anew, as docs/operating/disasters.md explains",
        lost.size()));
  } else if (!lost.empty() && status.unheard.empty()) {
    const bool has_root = lost.front() == kRootGroup;
    found.push_back(fmt::format(
        "{} shards{} have stopped, because most of their masters have empty disks; put the right "
        "disks back, also those of former hosts, or format the fleet anew, as "
        "docs/operating/disasters.md explains",
        lost.size() - (has_root ? 1 : 0), has_root ? " and the root" : ""));
  }
  if (!status.root_has_leader) {
    found.emplace_back("the root group has no leader, so no owner can join");
  }
  if (status.leaderless_shards > 0) {
    found.push_back(fmt::format("{} of {} shards have no leader, and their values are not counted",
                                status.leaderless_shards, status.settings.shards));
  }
  if (status.lagging_shards > 0) {
    found.push_back(
        fmt::format("{} shards have yet to hear of a change of members", status.lagging_shards));
  }
  const size_t staying = std::ranges::count_if(
      status.masters, [](const auto& master) { return !master.info.leaving; });
  if (status.root_has_leader && status.leaderless_shards == 0 && status.spare_masters == 0 &&
      is_laid_out_for_failure(status.settings, staying)) {
    found.emplace_back("there is no master to spare: one more failure may stop some shards");
  }
}

// The first thing that is wrong with it, since the rest follow from that.
std::string ailment_of(const MasterSummary& master, size_t owners) {
  if (master.state == MasterState::kUnreachable) {
    return "is unreachable";
  }
  if (master.is_needed_though_retired) {
    return "runs on a retired disk that the fleet cannot do without; keep it running and do not "
           "wipe it. Bring its successor back, or start another on a new host and give `poolkv "
           "add-master` its address";
  }
  if (master.state == MasterState::kRetired) {
    return "runs on a retired disk; bring its successor back, or start it on an empty disk once no "
           "other master is being replaced";
  }
  if (master.disk_stalled) {
    return "has a disk that is stalled or full, or has lost its files; its log says which";
  }
  if (master.outdated > 0) {
    return fmt::format(
        "has a disk from before a change of members in {} groups, and waits for the masters that "
        "have it",
        master.outdated);
  }
  if (master.behind > 0) {
    return fmt::format("lacks writes that owners have seen, in {} groups", master.behind);
  }
  if (master.is_uncalled) {
    return "runs on an empty disk that no group has called for yet; if it has taken over the host "
           "name of a master that still runs, give `poolkv add-master` its IP address";
  }
  if (master.state == MasterState::kCatchingUp) {
    return "is catching up";
  }
  if (master.unsound_votes > 0) {
    return fmt::format("does not keep up with the leaders of {} groups", master.unsound_votes);
  }
  if (master.reach < owners) {
    return fmt::format("is reached by only {} of {} owners", master.reach, owners);
  }
  return "";
}

void check_masters(const FleetStatus& status, Problems& found) {
  const size_t owners = std::ranges::count_if(status.owners, is_present);
  for (const MasterSummary& master : status.masters) {
    if (const std::string ailment = ailment_of(master, owners);
        !ailment.empty() && master.state != MasterState::kForeign) {
      found.push_back(fmt::format("master {} {}", master.info.name, ailment));
    }
    // Where another has it all, a master that lags says nothing about the owners.
    if (status.has_doubted_group || master.outdated + master.behind == 0) {
      name_some(fmt::format("owners that have seen what master {} lacks (restart them with --fresh "
                            "only if they joined a restored backup)",
                            master.info.name),
                master.objectors, found);
    }
  }
  name_some("masters of another fleet", status.foreign_masters, found);
  name_some(
      "masters that refuse each other, since they were formatted at different times, or with "
      "different masters, addresses or settings",
      status.masters_at_odds, found);
}

void check_members(const FleetStatus& status, Problems& found) {
  std::vector<std::string> silent;
  std::vector<std::string> restarting;
  std::vector<std::string> reclaiming;
  std::vector<std::string> in_doubt;
  std::vector<std::string> unread;
  std::set<std::string> machines;
  for (const OwnerStatus& owner : status.owners) {
    if (owner.member.state == OwnerState::kSilent) {
      (owner.member.pool->is_restarting || owner.member.pool->is_shutting_down ? restarting
                                                                               : silent)
          .push_back(owner.member.identity.name);
    } else if (takes_copies(owner.member)) {
      machines.insert(owner.member.identity.machine);
    }
    if (!is_present(owner) || !is_reclaiming(owner.member)) {
      continue;
    }
    const std::string& name = owner.member.identity.name;
    if (*owner.report.awaits_order) {
      in_doubt.push_back(name);
    }
    if (owner.report.disk->lacks_kept_disk()) {
      unread.push_back(name);
    } else if (!*owner.report.awaits_order) {
      reclaiming.push_back(name);
    }
  }
  name_some("silent owners", silent, found);
  name_some("owners that are awaited back from a restart", restarting, found);
  name_some("owners that are awaited while they reclaim their pools", reclaiming, found);
  name_some(
      "owners whose disks were not closed, and wait for `poolkv reclaim-disks` (start every owner, "
      "and run it unless "
      "masters were restored from backups)",
      in_doubt, found);
  name_some(
      "owners whose copies are awaited, but that cannot read the disks of their last runs (mount "
      "or mend each drive as its log says and restart its owner. If one is gone for good, `poolkv "
      "drain` that owner first, which saves what its other drives have. Only then "
      "give the rest up with `poolkv remove --force`)",
      unread, found);
  name_some("owners of another fleet", status.foreign_owners, found);
  name_some("owners that have not managed to join", status.joining_owners, found);
  if (machines.size() < status.settings.replicas) {
    found.push_back(fmt::format("puts need live owners on {} machines, and there are {}",
                                status.settings.replicas, machines.size()));
  }
}

void check_reports(const FleetStatus& status, Duration proof_within, Problems& found) {
  std::vector<std::string> unheard;
  std::vector<std::string> unleased;
  std::vector<std::string> pinned;
  for (const OwnerStatus& owner : status.owners) {
    if (!is_present(owner)) {
      continue;
    }
    const protocol::OwnerIdentity& identity = owner.member.identity;
    if (owner.report.incarnation != owner.member.incarnation ||
        owner.since_proof_of_life > proof_within) {
      unheard.push_back(identity.name);
    }
    if (const size_t shards = owner.report.unleased_shards.size(); shards > 0) {
      unleased.push_back(fmt::format("{} ({} shards)", identity.name, shards));
    }
    if (static_cast<double>(owner.report.pinned_bytes) >
        kMostPinnedShare * static_cast<double>(identity.pool_bytes)) {
      pinned.push_back(identity.name);
    }
  }
  name_some("owners that have yet to report to the root's leader", unheard, found);
  name_some("owners that lack serving leases", unleased, found);
  name_some(
      "owners whose state_dir has not synced, so that deletes, pins and plain puts end as unknown "
      "(their logs say why)",
      status.bad_state_dirs, found);
  name_some("owners whose pools are full of pinned values", pinned, found);
}

void check_data_ports(const FleetStatus& status, Problems& found) {
  std::map<Incarnation, std::string> names;
  for (const OwnerStatus& owner : status.owners) {
    if (is_present(owner)) {
      names[owner.member.incarnation] = owner.member.identity.name;
    }
  }
  std::set<std::string> pairs;
  for (const OwnerStatus& owner : status.owners) {
    for (const Incarnation peer : owner.report.unreachable_peers) {
      if (is_present(owner) && names.contains(peer)) {
        const auto [first, second] = std::minmax(owner.member.identity.name, names.at(peer));
        pairs.insert(fmt::format("{} with {}", first, second));
      }
    }
  }
  name_some("owners that cannot exchange values (check --advertise, firewalls and the MTU)", pairs,
            found);
}

void check_cards(const FleetStatus& status, Problems& found) {
  std::vector<std::string> dead;
  for (const OwnerStatus& owner : status.owners) {
    for (const std::string& card : dead_cards(owner.member.identity, owner.report)) {
      if (is_present(owner)) {
        dead.push_back(fmt::format("{} of {}", card, owner.member.identity.name));
      }
    }
  }
  name_some("cards that reach no peer (check the cable, the switch, firewalls and rp_filter)", dead,
            found);
}

}  // namespace

std::vector<std::string> FleetStatus::problems(Duration proof_within) const {
  if (masters.empty()) {
    return {
        "no master that answers has anything on its disk. If one has taken over the host name of a "
        "master that still runs, give the tool the old host's IP address. Otherwise put the disks "
        "back, or found a new fleet with `poolkv-master --format`"};
  }
  Problems found;
  check_credentials(*this, found);
  check_fork(*this, found);
  check_roll_calls(*this, found);
  check_groups(*this, found);
  check_masters(*this, found);
  check_members(*this, found);
  if (root_has_leader) {
    check_reports(*this, proof_within, found);
    check_data_ports(*this, found);
    check_cards(*this, found);
  }
  if (under_replicated > 0) {
    found.push_back(fmt::format("{} values are short of copies", under_replicated));
  }
  // A fleet of 0.4 may be healthy in such a format.
  if (!found.empty() && format != Format{} && format < kOldestPeerFormat) {
    found.insert(found.begin(),
                 fmt::format("the fleet's format is {}. If any daemon is of this release, it does "
                             "not serve that, and this comes before any advice below. {}",
                             raw(format), kWayUpFromOlderFormat));
  }
  return found;
}

}  // namespace poolkv::admin
