#include "sim/nemesis.h"

namespace poolkv::sim {

namespace {

void start_if_dead(Process& process) {
  if (!process.is_running()) {
    process.start();
  }
}

}  // namespace

void Nemesis::start(Duration mean_gap) {
  mean_gap_ = mean_gap;
  strike();
}

void Nemesis::stop() {
  mean_gap_.reset();
  for (const auto& [id, undo] : std::exchange(undos_, {})) {
    undo();
  }
}

void Nemesis::strike() {
  static constexpr std::array kFaults{
      &Nemesis::pause,          &Nemesis::pause,
      &Nemesis::partition,      &Nemesis::partition,
      &Nemesis::partition,      &Nemesis::roughen_network,
      &Nemesis::kill_worker,    &Nemesis::rush,
      &Nemesis::restart_owner,  &Nemesis::restart_owner,
      &Nemesis::drain_owner,    &Nemesis::restart_master,
      &Nemesis::restart_master, &Nemesis::restart_master,
      &Nemesis::hinder_disk,    &Nemesis::restart_all_masters,
      &Nemesis::replace_master, &Nemesis::replace_master,
      &Nemesis::swamp_master,   &Nemesis::hide_master,
      &Nemesis::harm_copies,    &Nemesis::harm_copies,
  };
  if (!mean_gap_) {
    return;
  }
  std::erase_if(spoiled_, [](const MasterProcess* master) { return master->is_caught_up(); });
  if (MasterProcess& master = any_master(); world_.chance(0.5)) {
    backups_.insert_or_assign(master.name(), master.disk());
  }
  (this->*kFaults[world_.random.below(kFaults.size())])();
  world_.after(world_.between(0ms, 2 * *mean_gap_), [this] { strike(); });
}

void Nemesis::undo_later(const std::string& fault, Action undo) {
  const uint64_t id = ++world_.tally.faults;
  world_.log("fault: " + fault);
  undos_[id] = std::move(undo);
  const Duration longest = world_.chance(0.1) ? 10s : world_.chance(0.5) ? 2500ms : 300ms;
  world_.after(world_.between(0ms, longest), [this, id, fault] {
    if (const auto due = undos_.extract(id)) {
      world_.log("over:  " + fault);
      due.mapped()();
    }
  });
}

Process& Nemesis::any_process() {
  return world_.chance(0.5) ? static_cast<Process&>(any_master()) : any_owner();
}

MasterProcess& Nemesis::any_master() {
  return *cluster_.masters[world_.random.below(cluster_.masters.size())];
}

OwnerProcess& Nemesis::any_owner() {
  return *cluster_.owners[world_.random.below(cluster_.owners.size())];
}

void Nemesis::pause() {
  Process& process = any_process();
  process.pause();
  undo_later("pause " + process.name(), [&process] { process.resume(); });
}

void Nemesis::partition() {
  std::vector<Process*> all(cluster_.masters.begin(), cluster_.masters.end());
  all.insert(all.end(), cluster_.owners.begin(), cluster_.owners.end());
  std::vector<Process*> inside{&any_process()};
  while (world_.chance(0.5)) {
    inside.push_back(&any_process());
  }
  const bool one_way = world_.chance(0.3);
  const bool outwards = world_.chance(0.5);
  const double share_cut = world_.chance(0.7) ? 1 : 0.6;
  std::string names;
  for (const Process* in : inside) {
    names += " " + in->name();
    for (const Process* out : all) {
      if (std::ranges::count(inside, out) > 0 || !world_.chance(share_cut)) {
        continue;
      }
      if (!one_way || outwards) {
        cluster_.network.cut(*in, *out);
      }
      if (!one_way || !outwards) {
        cluster_.network.cut(*out, *in);
      }
    }
  }
  undo_later((one_way ? "cut off one way" : "cut off") + names,
             [this] { cluster_.network.heal(); });
}

void Nemesis::cut_off_from_owners(const MasterProcess& master) {
  const bool one_way = world_.chance(0.6);
  const bool outwards = world_.chance(0.5);
  for (const OwnerProcess* owner : cluster_.owners) {
    if (!one_way || outwards) {
      cluster_.network.cut(master, *owner);
    }
    if (!one_way || !outwards) {
      cluster_.network.cut(*owner, master);
    }
  }
}

void Nemesis::hide_master() {
  const MasterProcess& master = any_master();
  cut_off_from_owners(master);
  undo_later("hide " + master.name() + " from the owners", [this] { cluster_.network.heal(); });
}

void Nemesis::roughen_network() {
  cluster_.network.set_roughness(0.1 * world_.random.fraction(), 0.2);
  undo_later("rough network", [this] { cluster_.network.set_roughness(0, 0); });
}

void Nemesis::kill_worker() {
  workers_[world_.random.below(workers_.size())].die();
  undo_later("kill a worker", [] {});
}

// Many calls at once, on a network that keeps some of them waiting.
void Nemesis::rush() {
  const Duration span = world_.between(10ms, 150ms);
  for (Worker& worker : workers_) {
    worker.rush_for(span);
  }
  roughen_network();
}

void Nemesis::restart_owner() {
  OwnerProcess& owner = any_owner();
  owner.kill();
  undo_later("kill " + owner.name(), [&owner] { start_if_dead(owner); });
}

void Nemesis::drain_owner() {
  OwnerProcess& owner = any_owner();
  owner.after(0ms, [&owner] { owner.core().leave(); });
  undo_later("drain " + owner.name(), [&owner] {
    owner.kill();
    owner.start();
  });
}

// A burst, so that some strike the same value twice, or in the middle of its repair.
void Nemesis::harm_copies() {
  const Duration span = world_.between(1ms, 1s);
  for (uint64_t count = 1 + world_.random.below(24); count > 0; --count) {
    OwnerProcess& owner = any_owner();
    owner.after(world_.between(0ms, span), [this, &owner] {
      if (mean_gap_) {
        world_.chance(0.7) ? owner.rot_a_copy() : owner.lose_a_copy();
      }
    });
  }
  undo_later("harm copies", [] {});
}

void Nemesis::restart_master() {
  MasterProcess& master = any_master();
  master.kill();
  if (world_.chance(0.6)) {
    spoil_disk(master);
  }
  undo_later("kill " + master.name(), [&master] { start_if_dead(master); });
}

void Nemesis::restart_all_masters() {
  for (MasterProcess* master : cluster_.masters) {
    master->kill();
    if (world_.chance(0.2)) {
      spoil_disk(*master);
    }
    undo_later("power loss on " + master->name(), [master] { start_if_dead(*master); });
  }
}

void Nemesis::spoil_disk(MasterProcess& master) {
  if (std::ranges::count(spoiled_, &master) == 0) {
    const size_t voters = std::min<size_t>(cluster_.settings.shard_replicas, cluster_.founders);
    if (spoiled_.size() == (voters - 1) / 2) {
      return;
    }
    spoiled_.push_back(&master);
  }
  const auto backup = backups_.find(master.name());
  if (backup != backups_.end() && world_.chance(0.5)) {
    master.disk() = backup->second;
    master.disk().crash(world_.random);
    master.disk().set_full(false);
    undo_later("old disk on " + master.name(), [] {});
  } else if (world_.chance(0.5)) {
    master.disk() = {};
    undo_later("empty disk on " + master.name(), [] {});
  } else {
    master.disk().corrupt(world_.random);
    undo_later("corrupt disk on " + master.name(), [] {});
  }
}

void Nemesis::swamp_master() {
  MasterProcess& master = any_master();
  master.swamp(3);
  undo_later("swamp " + master.name(), [&master] { master.swamp(0); });
}

void Nemesis::hinder_disk() {
  MasterProcess& master = any_master();
  if (world_.chance(0.5)) {
    master.stall_disk(true);
    undo_later("stalled disk on " + master.name(), [&master] { master.stall_disk(false); });
  } else {
    master.disk().set_full(true);
    undo_later("full disk on " + master.name(), [&master] { master.disk().set_full(false); });
  }
}

}  // namespace poolkv::sim
