// The roll call, from both sides: masters that have all restarted elect by themselves whenever its
// rules allow that, and otherwise wait, and say for whom.
#include "sim/simulation.h"

namespace poolkv::sim {

void Simulation::cut_the_power() {
  await_the_end_of_moves();
  set_traffic(true);
  world_.run_for(world_.between(0ms, 300ms));
  const protocol::Awaited gone = restart_with_losses();
  set_traffic(false);
  const bool lacks_owners = 2 * gone.owners.size() >= owners_.size();
  if (lacks_owners) {
    require_no_leader_for(3s, "half of the owners are missing");
    const std::vector<admin::RollCall> calls = operator_.roll_calls();
    const auto names_them = [&](const auto& call) { return call.awaited.owners == gone.owners; };
    world_.require(!calls.empty() && std::ranges::all_of(calls, names_them),
                   "the status does not name the owners that are awaited");
  }
  await([&] {
    if (lacks_owners || !gone.masters.empty()) {
      operator_.recover_without(gone);
    }
    return what_has_no_leader();
  });
  for (MasterProcess* master : cluster_.masters) {
    master->start_if_dead();
  }
  std::ranges::for_each(owners_, &Process::start_if_dead);
  await([this] { return what_is_unhealed(); });
}

// A minority of the masters lose their disks or stay down, and so do any of the owners.
protocol::Awaited Simulation::restart_with_losses() {
  world_.log("the power fails");
  protocol::Awaited gone;
  size_t spare_disks = (protocol::voters_of_a_shard(settings_, cluster_.founders) - 1) / 2;
  std::ranges::for_each(cluster_.master_hosts(), &Process::kill);
  for (MasterProcess* master : cluster_.masters) {
    if (spare_disks > 0 && !operator_.is_spare(*master) && world_.chance(0.3)) {
      --spare_disks;
      if (world_.chance(0.4)) {
        world_.log(master->name() + " stays down");
        gone.masters.push_back(master->name());
        continue;
      }
      world_.log(master->name() + " has an empty disk");
      master->disk() = {};
    }
    master->start();
  }
  const double share_hit = world_.random.fraction();
  for (OwnerProcess& owner : owners_) {
    if (!world_.chance(share_hit)) {
      continue;
    }
    owner.kill();
    if (world_.chance(0.5)) {
      owner.start();
    } else {
      world_.log(owner.name() + " stays down");
      gone.owners.push_back(owner.name());
    }
  }
  std::ranges::sort(gone.masters);
  std::ranges::sort(gone.owners);
  return gone;
}

void Simulation::require_no_leader_for(Duration span, const std::string& though) {
  const auto one_leads = [this] {
    return std::ranges::any_of(masters_, &MasterProcess::leads_a_group);
  };
  world_.require(!world_.run_until(one_leads, span), "a leader was elected, though " + though);
}

std::string Simulation::what_has_no_leader() const {
  size_t led = 0;
  for (const MasterProcess* master : cluster_.masters) {
    if (master->is_running()) {
      const protocol::MasterStatus status = master->status();
      led += status.shards.size() + (status.leads_root ? 1 : 0);
    }
  }
  return led > settings_.shards ? "" : "some group has had no leader since the power cut";
}

}  // namespace poolkv::sim
