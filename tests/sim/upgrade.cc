// The usual run, in a fleet whose format rises amid the faults.
#include "sim/simulation.h"

namespace poolkv::sim {

const World& Simulation::run_with_upgrade() {
  if (has_roomy_disks_ && world_.chance(0.5)) {
    await([this] { return what_is_unhealed(); });
    cut_the_power_amid_moves(oracle_.format());
  }
  world_.after(world_.between(500ms, 6s), [this] { finish_upgrade(); });
  run();
  await([this] { return what_lacks_the_newest_format(); });
  return world_;
}

// Only until one master's disk has it, whatever becomes of that entry. The rest is up to the fleet.
void Simulation::finish_upgrade() {
  const auto has_it = [](MasterProcess* master) {
    return master->is_running() && master->status().formats->fleet == kNewestFormat;
  };
  const auto lets_nodes_go_back = [](MasterProcess* master) {
    const auto status = master->is_running() ? master->status() : protocol::MasterStatus{};
    return status.leads_root && status.formats->fleet < kNewestFormat &&
           !*status.formats->is_finishing;
  };
  if (std::ranges::none_of(members(), has_it)) {
    world_.log("the upgrade is to be finished");
    operator_.order(protocol::Action::kFinishUpgrade, "");
    if (world_.chance(0.3)) {
      world_.after(1us, [this] { nemesis_.strand_roots_leader(); });
    }
  } else {
    world_.require(std::ranges::none_of(members(), lets_nodes_go_back),
                   "a master's format has risen, and the root's leader knows of no `finish`");
  }
  world_.after(world_.between(100ms, 1s), [this] { finish_upgrade(); });
}

// So what it makes of the order reaches no other disk.
void Nemesis::strand_roots_leader() {
  for (MasterProcess* leader : cluster_.masters) {
    if (mean_gap_ && leader->is_running() && leader->status().leads_root) {
      strand(*leader);
      undo_later("the order to finish meets a stranded leader",
                 [this] { cluster_.network.heal(); });
    }
  }
}

std::string Simulation::what_lacks_the_newest_format() {
  size_t shards = 0;
  bool has_root = false;
  for (MasterProcess* master : members()) {
    const protocol::MasterStatus status =
        master->is_running() ? master->status() : protocol::MasterStatus{};
    shards += std::ranges::count_if(
        status.shards, [](const auto& shard) { return *shard.format == kNewestFormat; });
    has_root |= status.leads_root && std::ranges::all_of(status.owners, [](const auto& owner) {
                  return owner.member.state != protocol::OwnerState::kLive ||
                         *owner.report.fleet_format == kNewestFormat;
                });
  }
  if (shards < settings_.shards) {
    return "a shard lacks the newest format";
  }
  return has_root ? "" : "an owner lacks the newest format";
}

}  // namespace poolkv::sim
