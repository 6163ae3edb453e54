// Backups that could elect a leader among themselves. While half of the owners that they list
// remember what came after, they never may. Otherwise they fork, and the two histories never merge.
#include <ranges>

#include "sim/simulation.h"

namespace poolkv::sim {

const World& Simulation::run_with_backups() {
  watch_saved_copies();
  operator_.let_owners_reclaim_disks();
  await([this] { return what_is_unhealed(); });
  if (masters_.size() == 1 && world_.chance(0.3)) {
    grow_to(3);  // So the backups have change ids of their own.
  }
  work_for(world_.between(100ms, 1s));
  if (world_.chance(0.3)) {
    take_back_elections();
  }
  if (cluster_.has_disks && world_.chance(0.4)) {
    forget_a_delete_everywhere();
  } else {
    world_.chance(0.2) ? excuse_the_witnesses() : go_on_and_back();
  }
  world_.run_for(1s);
  set_traffic(false);
  await([this] { return what_is_unhealed(); });
  use_and_empty_the_store();
  await([this] { return what_has_leaked(); });
  return world_;
}

void Simulation::go_on_and_back() {
  // Then the next leaders of both histories begin by settling the same tombstone.
  const bool is_amid_a_delete = world_.chance(0.3);
  if (Worker& worker = workers_.front(); is_amid_a_delete) {
    worker.put({keys_.hot.front()}, /*pin=*/false, /*if_absent=*/false, kCalmTimeout);
    await_idle(worker);
    worker.erase({keys_.hot.front()}, kCalmTimeout);
    await_success(worker, "a delete");
  }
  const Disks backups = copy_disks(is_amid_a_delete || world_.chance(0.5));
  if (is_amid_a_delete) {
    world_.run_for(3s);
  }
  const bool grows = world_.chance(0.5);
  if (grows) {
    grow_to(2 * backups.size() + 1);
  }
  const bool is_root_idle = !grows && world_.chance(0.5);
  if (!is_root_idle) {
    restart(owners_.front());  // So that every group has committed something.
  }
  const size_t listed_owners = owners_.size();
  const bool forks = !is_root_idle && world_.chance(0.4);
  if (forks) {
    restart(add_owner(listed_owners));  // So that the true history keeps some workers.
  }
  work_for(world_.between(1s, 2s));
  if (cluster_.has_disks) {
    world_.run_for(1500ms);  // So that they too have what their owners have seen.
  }

  set_traffic(true);
  world_.run_for(world_.between(0ms, 100ms));
  const Disks good = copy_disks(!grows || world_.chance(0.5));
  if (forks) {
    fork(backups, good, listed_owners);
  } else if (grows && backups.size() == 1 && world_.chance(0.4)) {
    outlive_a_false_founder(backups);
  } else {
    restore_under_witnesses(backups, good);
  }
}

// Copies of an idle fleet's disks elect in ever higher terms, and then the disks themselves go
// back.
void Simulation::take_back_elections() {
  world_.run_for(3s);
  const TermSpans before = term_spans();
  const Disks own = copy_disks(/*stops_them=*/false);
  for (int restarts = 0; restarts < 3; ++restarts) {
    copy_disks(/*stops_them=*/true);
    await([this] { return what_is_unhealed(); });
  }
  if (term_spans() == before) {
    world_.log("fault: the masters go back to earlier terms");
    put_in(own);
    await([this] { return what_is_unhealed(); });
  }
}

Simulation::TermSpans Simulation::term_spans() const {
  TermSpans newest;
  for (size_t master = 0; master < masters_.size(); ++master) {
    for (size_t id = 0; id <= settings_.shards; ++id) {
      const auto group = static_cast<GroupId>(id);
      newest[{master, group}] = masters_[master].commit_history(group).newest();
    }
  }
  return newest;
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

void Simulation::put_in(std::span<const Disks::value_type> disks, bool are_astray) {
  for (const auto& [master, disk] : disks) {
    master->kill();
    master->disk() = disk;
    master->disk().crash(world_.random);
    master->set_astray(are_astray);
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

// Up to half of the owners forget all in a restart, and any number of new ones come. The rest may
// all restart with only their pools, their disks or their witness records.
void Simulation::restore_under_witnesses(const Disks& backups, Disks good) {
  std::vector<OwnerProcess*> owners = cluster_.owners;
  for (OwnerProcess* owner : std::span(owners).first(world_.random.below(owners.size() / 2 + 1))) {
    owner->kill_with_pool();
    owner->start();
  }
  if (cluster_.keeps_pools) {
    std::ranges::for_each(owners, &Process::kill);
    std::ranges::for_each(owners, &OwnerProcess::lose_witness_record);
    std::ranges::for_each(owners, &Process::start);
  } else if (world_.chance(0.5)) {
    std::ranges::for_each(owners, &OwnerProcess::lose_power);
    std::ranges::for_each(owners, &Process::start);
  }
  for (OwnerProcess* owner : owners) {
    if (owner->disk() != nullptr && world_.chance(0.8)) {
      owner->lose_power();
      owner->lose_witness_record();
      owner->start();
    }
  }
  while (world_.chance(0.4)) {
    owners.insert(owners.begin(), &add_owner(owners_.size()));
  }
  set_traffic(true);
  run_apart(backups, owners);
  if (backups.size() < masters_.size()) {
    return;  // They have only fallen behind, and catch up by themselves.
  }
  require_no_leader_for(world_.between(1s, 3s), "every disk is a backup");
  if (world_.chance(0.4)) {
    await([this] { return operator_.sees_lost_groups() ? "" : "the status tells of no loss"; });
    operator_.format();
    return;
  }
  if (good.size() > 1 && world_.chance(0.7)) {
    const auto odd = good.begin() + static_cast<ptrdiff_t>(world_.random.below(good.size()));
    world_.log("the good disk of " + odd->first->name() + " is lost");
    if (world_.chance(0.7)) {
      good.erase(odd);
    } else {
      odd->second = {};
    }
  }
  world_.log("the good disks are put back");
  put_in(good);
}

// The backups hear only each other, and then the owners one by one. The other masters come before
// those or after, and may have to do without the owners' word too.
void Simulation::run_apart(const Disks& backups, const std::vector<OwnerProcess*>& owners) {
  const auto hide = [&](const Process& other, size_t first_masters) {
    for (size_t index = 0; index < first_masters; ++index) {
      network_.cut_both_ways(masters_[index], other);
    }
  };
  const bool are_owners_away = world_.chance(0.4);
  bool hears_masters = false;
  const auto hide_from_all_but = [&](size_t heard_owners) {
    network_.heal();
    for (size_t index = backups.size(); index < masters_.size() && !hears_masters; ++index) {
      hide(masters_[index], backups.size());
    }
    for (const OwnerProcess* owner : std::span(owners).subspan(heard_owners)) {
      hide(*owner, are_owners_away ? masters_.size() : backups.size());
    }
  };
  world_.log("fault: the backups are restored");
  hide_from_all_but(0);
  put_in(backups);
  for (size_t heard = 0; heard <= owners.size(); ++heard) {
    hears_masters |= world_.chance(0.25);
    hide_from_all_but(heard);
    if (world_.chance(0.2)) {
      copy_disks(/*stops_them=*/true);
    }
    const Duration span = world_.between(0s, 1500ms);
    backups.size() < masters_.size() ? world_.run_for(span)
                                     : require_no_leader_for(span, "every disk is a backup");
  }
  network_.heal();
}

// By a mistaken order, while they are cut off.
void Simulation::elect_without_owners(const Disks& backups) {
  world_.log("fault: the backups are restored, and their owners are excused");
  const auto hosts = backups | std::views::keys;
  nemesis_.isolate({hosts.begin(), hosts.end()});
  put_in(backups, /*are_astray=*/true);
  protocol::RecoveryOrder order;
  std::ranges::transform(owners_, std::back_inserter(order.owners), &Process::name);
  for (MasterProcess* master : hosts) {
    master->recover(order);
  }
  await([&] {
    return std::ranges::all_of(hosts, &MasterProcess::is_caught_up) ? "" : "the backups wait";
  });
}

// The backups lack the writes of one shard only. The owners must save nothing in the others either.
void Simulation::excuse_the_witnesses() {
  world_.run_for(3s);
  const Disks backups = copy_disks(/*stops_them=*/false);
  for (Worker& worker : workers_) {
    worker.erase({keys_.hot.front()}, 5s);
    await_success(worker, "a delete");
  }
  world_.run_for(1s);
  const Disks good = copy_disks(/*stops_them=*/false);
  elect_without_owners(backups);
  network_.heal();
  set_traffic(true);
  world_.run_for(world_.between(1s, 3s));
  world_.log("the good disks are put back");
  put_in(good);
}

// The only founder's backup elects itself, in ever later terms. Then the power fails, so that only
// the other masters know which history is the true one.
void Simulation::outlive_a_false_founder(const Disks& backups) {
  MasterProcess& founder = masters_.front();
  elect_without_owners(backups);
  while (world_.chance(0.8)) {
    elect_without_owners({{&founder, founder.disk()}});
  }
  world_.log("the power fails");
  std::ranges::for_each(owners_, &OwnerProcess::kill_with_pool);
  copy_disks(/*stops_them=*/true);
  network_.heal();
  for (OwnerProcess& owner : owners_) {
    network_.cut_both_ways(founder, owner);
    owner.start();
  }
  await([&] { return masters_.back().is_caught_up() ? "" : "the good disks wait"; });
  network_.heal();
  put_in(Disks{{&founder, {}}});
}

// Most of the owners that the backups list restart, and hear only those. To them all it is a power
// cut, so they must elect. Then the two sides meet, until the operator starts the false one afresh.
void Simulation::fork(const Disks& backups, Disks good, size_t listed_owners) {
  world_.log("fault: the backups are restored, and most of their owners restart");
  const size_t misled = listed_owners - world_.random.below((listed_owners + 1) / 2);
  const auto owners = std::span(cluster_.owners).first(misled);
  const auto restart_owners = [&](bool are_astray) {
    for (OwnerProcess* owner : owners) {
      owner->kill_with_pool();
      owner->set_astray(are_astray);
      owner->start();
    }
  };
  std::vector<Process*> side(owners.begin(), owners.end());
  std::ranges::copy(backups | std::views::keys, std::back_inserter(side));
  nemesis_.isolate(side);
  put_in(backups, /*are_astray=*/true);
  restart_owners(/*are_astray=*/true);
  await([&] {
    return std::ranges::all_of(owners, &OwnerProcess::has_registered) ? "" : "the backups wait";
  });
  world_.run_for(world_.between(1s, 4s));

  // Of a fleet that has grown, the false side is wiped. Otherwise it gets its good disks back.
  const bool has_grown = backups.size() < masters_.size();
  good.resize(backups.size());
  if (has_grown) {
    std::ranges::fill(good | std::views::values, consensus::MemoryDisk());
  }
  const size_t early = has_grown ? 0 : world_.random.below(good.size());
  world_.log("the two histories meet");
  put_in(std::span(good).first(early));
  const TermSpans applied = term_spans();
  world_.run_for(world_.between(0s, 2s));
  network_.heal();
  world_.run_for(world_.between(1s, 4s));
  for (const auto& [replica, term_span] : applied) {
    const MasterProcess& master = masters_[replica.first];
    world_.require(master.commit_history(replica.second).has(term_span),
                   master.name() + " has given up an entry that it had applied");
  }

  world_.log("the false side starts afresh");
  world_.chance(0.2) ? operator_.format() : put_in(std::span(good).subspan(early));
  restart_owners(/*are_astray=*/false);
}

}  // namespace poolkv::sim
