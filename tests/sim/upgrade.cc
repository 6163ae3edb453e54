// The usual run, after the masters have raised the format of a fleet that has stopped.
#include "sim/simulation.h"

namespace poolkv::sim {

const World& Simulation::run_with_upgrade() {
  hear_older_daemons(true);
  world_.run_for(world_.between(500ms, 3s));
  world_.require(!has_any_master_risen(), "a format has risen while older daemons were heard");

  // Only the root's leader ceases to hear them, and what it makes of that may reach no other disk.
  for (MasterProcess* leader : members()) {
    if (leader->is_running() && leader->status().leads_root) {
      leader->hear_older_daemons(false);
      world_.run_for(world_.between(0ms, 100ms));
      for (const MasterProcess* other : members()) {
        network_.cut_both_ways(*leader, *other);
      }
      break;
    }
  }
  const auto lets_nodes_go_back = [](MasterProcess* master) {
    const auto status = master->is_running() ? master->status() : protocol::MasterStatus{};
    return status.leads_root && status.formats->fleet < kNewestFormat &&
           !*status.formats->is_finishing;
  };
  for (const Duration end = world_.now() + 3s; world_.now() < end; world_.run_for(100ms)) {
    world_.require(!has_any_master_risen() || std::ranges::none_of(members(), lets_nodes_go_back),
                   "a master's format has risen, and the root's leader knows of no decision");
  }

  network_.heal();
  hear_older_daemons(false);
  await([this] { return what_lacks_the_newest_format(); });
  return run();
}

void Simulation::hear_older_daemons(bool are_heard) {
  for (MasterProcess& master : masters_) {
    master.hear_older_daemons(are_heard);
  }
}

bool Simulation::has_any_master_risen() {
  return std::ranges::any_of(members(), [](MasterProcess* master) {
    return master->is_running() && master->status().formats->fleet == kNewestFormat;
  });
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
