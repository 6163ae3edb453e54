// Owners whose pools outlive them: the faults that only they can meet, and what must hold for them.
#include "sim/simulation.h"
#include "sim/unusable_disks.h"

namespace poolkv::sim {

// ---- Faults, beside all the usual ones.

void Nemesis::strike_at_kept_pools() {
  static constexpr std::array kFaults{
      &Nemesis::announce_restart, &Nemesis::announce_restart, &Nemesis::kill_all_owners,
      &Nemesis::crash_in_a_loop,  &Nemesis::restart_owner,    &Nemesis::spoil_kept_pool,
  };
  (this->*kFaults[world_.random.below(kFaults.size())])();
}

// The next run may begin at any step of it.
void Nemesis::announce_restart() {
  OwnerProcess& owner = any_owner();
  owner.announce_restart();
  for (Worker& worker : workers_) {
    worker.rush_for(world_.chance(0.1) ? 600ms : 0ms);
  }
  undo_later("announce the restart of " + owner.name(), [&owner] {
    owner.kill();
    owner.start();
  });
}

void Nemesis::kill_all_owners() {
  for (OwnerProcess* owner : cluster_.owners) {
    owner->kill();
    undo_later("kill " + owner->name() + " with all others", [owner] { owner->start_if_dead(); });
  }
}

// A run takes about so long to register, and to reclaim its pool.
void Nemesis::crash_in_a_loop() {
  OwnerProcess& owner = any_owner();
  Duration delay{};
  for (uint64_t runs = 2 + world_.random.below(4); runs > 0; --runs) {
    world_.after(delay, [this, &owner] {
      if (mean_gap_) {
        owner.kill();
        owner.start();
      }
    });
    delay += world_.between(50ms, 400ms);
  }
  undo_later("crash " + owner.name() + " again and again", [] {});
}

void Nemesis::spoil_kept_pool() {
  OwnerProcess& owner = any_owner();
  const bool is_reboot = world_.chance(0.5);
  if (is_reboot) {
    owner.lose_power();
  } else {
    owner.kill();
    owner.keeper().damage_table();
  }
  undo_later((is_reboot ? "reboot " : "damage the table of ") + owner.name(),
             [&owner] { owner.start_if_dead(); });
}

// ---- Scenes in a fleet that has healed.

void Simulation::restart_with_pools() {
  await([this] {
    const auto is_known = [&](OwnerProcess& owner) {
      return oracle_.pool_of(owner.incarnation()) == owner.keeper().pool_id();
    };
    return std::ranges::all_of(owners_, is_known) ? "" : "the root does not know every pool";
  });
  world_.chance(0.5) ? restart_owners_in_turn() : crash_all_owners();
}

// Only a put that was under way may be left to a repair.
void Simulation::restart_owners_in_turn() {
  std::set<WriteId> values;
  oracle_.for_each_record([&](const protocol::Record& record) { values.insert(record.value.id); });
  std::set<std::pair<WriteId, Incarnation>> lost_rows;
  for (OwnerProcess& owner : owners_) {
    for (const owner::DiskCopy& copy : owner.core().copies().disk().by_slot()) {
      // A drive that has lost the write of a row hides that until the index is next read.
      if (copy.is_saved() && oracle_.was_harmed_on_disk(owner.name(), copy.row.value) &&
          !owner.disk()->keeps(copy.row.value.id)) {
        lost_rows.emplace(copy.row.value.id, owner.incarnation());
      }
    }
  }
  oracle_.forbid_repairs(values, lost_rows);
  oracle_.expect_vacancies_from(owners_that_lack_disks(cluster_));
  set_traffic(true);
  for (OwnerProcess& owner : owners_) {
    world_.log("restarting " + owner.name() + " in its turn");
    owner.announce_restart();
    world_.require(world_.run_until([&] { return !owner.is_running(); }, 2s),
                   owner.name() + " has not stopped for its restart");
    const bool is_long = world_.chance(0.1);
    set_traffic(!is_long);
    world_.run_for(is_long ? 2 * protocol::kRepairAfterCrash : world_.between(0ms, 500ms));
    owner.start_if_dead();
    await([&] { return owner.core().is_ready(owner.clock()) ? "" : "an heir is not ready"; });
  }
  set_traffic(false);
  await([this] { return what_is_unhealed(); });
  oracle_.forbid_repairs({});
}

// The oracle judges every loss. Some owners come back only after every wait is over.
void Simulation::crash_all_owners() {
  world_.log("killing all owners at once");
  std::ranges::for_each(owners_, &Process::kill);
  const Duration longest = world_.chance(0.05) ? 2 * protocol::kRepairAfterRestart : 2s;
  for (OwnerProcess& owner : owners_) {
    world_.after(world_.between(0s, longest), [&owner] { owner.start(); });
  }
  world_.run_for(longest);
  await([this] { return what_is_unhealed(); });
}

// ---- What the oracle knows of them.

protocol::PoolId Oracle::pool_of(Incarnation owner) const {
  const auto found = pools_.find(owner);
  return found != pools_.end() ? found->second : protocol::PoolId{};
}

// The runs from `first` on that have its name, as long as they have had its pool.
std::vector<Incarnation> Oracle::runs_with_pool_of(Incarnation first) const {
  std::vector<Incarnation> runs;
  for (auto run = pools_.find(first); run != pools_.end(); ++run) {
    if (identity_of(run->first).name != identity_of(first).name) {
      continue;
    }
    if (run->second != pool_of(first) || run->second == protocol::PoolId{}) {
      break;
    }
    runs.push_back(run->first);
    if (was_removed({fleet(), run->first})) {
      break;
    }
  }
  return runs;
}

bool Oracle::is_kept(Incarnation holder, const protocol::Value& value) const {
  const std::vector<Incarnation> runs = runs_with_pool_of(holder);
  const auto is_excused = [&](Incarnation run) {
    return was_removed({fleet(), run}) || may_lack({fleet(), run}, value);
  };
  return !runs.empty() && !evicted_from_.contains({value.id, holder}) &&
         fleet_.find(runs.back()) != nullptr && pool_at_(holder) == pool_of(holder) &&
         std::ranges::none_of(runs, is_excused);
}

void Oracle::on_reclaimed(const master::Inherit& claim, Incarnation predecessor,
                          const master::ShardState& state) {
  ++world_.tally.reclaims;
  const protocol::Record record = *state.records().find(claim.key);
  world_.require(record.value.id == claim.value, "a copy was reclaimed for another value");
  world_.require(std::ranges::count(runs_with_pool_of(predecessor), claim.heir) > 0,
                 "a copy was reclaimed by an owner that is no heir of its holder");
  check_holders(record.holders, state.roster());
}

}  // namespace poolkv::sim
