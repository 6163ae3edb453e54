// Backups that can elect a leader among themselves. The owners have seen what came after them, so
// no answer may be wrong, however long they go unheard. What the backups commit by themselves is
// kept from the oracle, which would therefore catch any worker that saw it.
#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

// No history has it.
constexpr Stamp kOutOfReach{LogIndex{UINT32_MAX}, 1};

}  // namespace

const World& Simulation::run_with_backups() {
  watch_saved_copies();
  await([this] { return what_is_unhealed(); });
  if (masters_.size() == 1 && world_.chance(0.3)) {
    grow_to(3);  // So the backups have stamps of their own.
  }
  work_for(world_.between(100ms, 1s));
  if (world_.chance(0.3)) {
    take_back_elections();
  }
  const Disks backups = copy_disks(world_.chance(0.5));
  const bool grows = world_.chance(0.5);
  if (grows) {
    grow_to(2 * backups.size() + 1);
  }
  const bool is_root_idle = !grows && world_.chance(0.5);
  if (!is_root_idle) {
    restart(owners_.front());  // So that every group has committed something.
  }
  work_for(world_.between(1s, 2s));

  std::map<GroupId, Stamp> true_stamps;
  for (size_t id = 0; id <= settings_.shards; ++id) {
    const auto group = static_cast<GroupId>(id);
    true_stamps[group] = grows ? masters_.back().lineage(group).newest() : kOutOfReach;
  }
  const bool puts_back = !grows && world_.chance(0.5);
  if (is_root_idle && !puts_back) {
    true_stamps.erase(kRootGroup);  // It lacks nothing, so what it commits is true.
  }
  set_traffic(true);
  world_.run_for(world_.between(0ms, 100ms));
  const Disks good = copy_disks(!grows || world_.chance(0.5));
  run_apart(backups, true_stamps);
  network_.heal();
  world_.run_for(world_.between(1s, 3s));
  if (puts_back) {
    world_.log("the good disks are put back");
    put_in(good, {});
  } else if (!grows) {
    await([this] { return operator_.sees_lost_groups() ? "" : "the status tells of no loss"; });
    operator_.format();
  }
  world_.run_for(1s);
  set_traffic(false);
  await([this] { return what_is_unhealed(); });
  use_and_empty_the_store();
  await([this] { return what_has_leaked(); });
  return world_;
}

// Copies of an idle fleet's disks elect in ever higher terms, and then the disks themselves go
// back.
void Simulation::take_back_elections() {
  const auto reigns = [this] {
    std::vector<Reign> newest;
    for (const MasterProcess& master : masters_) {
      for (size_t id = 0; id <= settings_.shards; ++id) {
        newest.push_back(master.reign(static_cast<GroupId>(id)));
      }
    }
    return newest;
  };
  world_.run_for(3s);
  const std::vector<Reign> before = reigns();
  const Disks own = copy_disks(/*stops_them=*/false);
  for (int restarts = 0; restarts < 3; ++restarts) {
    copy_disks(/*stops_them=*/true);
    await([this] { return what_is_unhealed(); });
  }
  if (reigns() == before) {
    world_.log("fault: the masters go back to earlier terms");
    put_in(own, {});
    await([this] { return what_is_unhealed(); });
  }
}

void Simulation::set_traffic(bool is_on) {
  for (Worker& worker : workers_) {
    is_on ? worker.start_traffic(world_.between(5ms, 60ms)) : worker.stop_traffic();
  }
}

void Simulation::work_for(Duration span) {
  set_traffic(true);
  world_.run_for(span);
  set_traffic(false);
  await([this] { return what_is_unhealed(); });
}

// A backup of a stopped master begins its next term at the same index as the true history does.
Simulation::Disks Simulation::copy_disks(bool stops_them) {
  Disks disks;
  for (MasterProcess* master : cluster_.masters) {
    if (stops_them) {
      master->kill();
    }
    disks.emplace_back(master, master->disk());
    if (stops_them) {
      master->start();
    }
  }
  return disks;
}

void Simulation::put_in(const Disks& disks, const std::map<GroupId, Stamp>& true_stamps) {
  for (const auto& [master, disk] : disks) {
    master->kill();
    master->disk() = disk;
    master->disk().crash(world_.random);
    master->set_astray_until(true_stamps);
    master->start();
  }
}

void Simulation::grow_to(size_t count) {
  while (masters_.size() < count) {
    MasterProcess& added = masters_.emplace_back(cluster_, "m" + std::to_string(masters_.size()));
    cluster_.masters.push_back(&added);
    added.start();
    for (OwnerProcess& owner : owners_) {
      owner.dial(added);
    }
    await([&] {
      operator_.order(protocol::Action::kAddMaster, added.name(), added.name());
      return added.is_caught_up() ? "" : added.name() + " has not been added";
    });
  }
  await([&] {
    const auto has_all_voters = [&](const protocol::ReplicaStatus& replica) {
      return replica.voters.size() == count;
    };
    return std::ranges::all_of(masters_.back().status().groups, has_all_voters)
               ? what_is_unhealed()
               : "some master has no vote";
  });
}

// The backups hear only each other, and then the owners one by one. The other masters come before
// those or after, and may have to do without the owners' word too.
void Simulation::run_apart(const Disks& backups, const std::map<GroupId, Stamp>& true_stamps) {
  const auto hide = [&](const Process& other, size_t first_masters) {
    for (size_t index = 0; index < first_masters; ++index) {
      network_.cut(masters_[index], other);
      network_.cut(other, masters_[index]);
    }
  };
  const bool are_owners_away = world_.chance(0.4);
  bool hears_masters = false;
  const auto hide_from_all_but = [&](size_t heard_owners) {
    network_.heal();
    for (size_t index = backups.size(); index < masters_.size() && !hears_masters; ++index) {
      hide(masters_[index], backups.size());
    }
    for (size_t index = heard_owners; index < owners_.size(); ++index) {
      hide(owners_[index], are_owners_away ? masters_.size() : backups.size());
    }
  };
  world_.log("fault: the backups are restored");
  hide_from_all_but(0);
  put_in(backups, true_stamps);
  for (uint64_t restarts = world_.random.below(4); restarts > 0; --restarts) {
    world_.run_for(world_.between(0s, 2s));
    copy_disks(/*stops_them=*/true);
  }
  for (size_t heard = 0; heard <= owners_.size(); ++heard) {
    world_.run_for(world_.between(0s, 1s));
    hears_masters |= world_.chance(0.4);
    hide_from_all_but(heard);
  }
  world_.run_for(world_.between(0s, 1s));
}

}  // namespace poolkv::sim
