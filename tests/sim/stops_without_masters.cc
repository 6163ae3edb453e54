// Owners that stop while they are cut off from the masters. These scenes begin with an empty store.
#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

constexpr Duration kTimeToLastResort = 12s;

Incarnation other_holder(const protocol::Record& record, const OwnerProcess& one) {
  return record.holders[record.holders[0] == one.incarnation() ? 1 : 0];
}

bool goes(OwnerProcess& owner) {
  return owner.is_running() && owner.core().try_to_go(/*is_overdue=*/true, owner.clock());
}

void tell_to_stop(OwnerProcess& owner) {
  owner.after(0ms, [&owner] { owner.core().leave(); });
}

}  // namespace

// What has become of the other holder by the time that an owner without a disk stops.
enum class Simulation::Partner : uint8_t {
  kClosed,       // It has shut down. A row of its may have rotted before.
  kEmptied,      // It has shut down, and come back with an empty disk.
  kReplaced,     // It has shut down and been replaced, and its successor is lost.
  kDismissed,    // It has no disk. It has been replaced unawares, and its successor is lost.
  kOutlived,     // It has been replaced unawares and shut down, and its successor stops too.
  kLostUnheard,  // It has shut down, and its disk is lost.
  kReleased,     // It has been replaced and released unawares, and its successor is lost.
};

// Amid puts, whose ends their holders never hear of.
void Simulation::shut_down_all_without_masters() {
  set_traffic(true);
  world_.run_for(world_.between(500ms, 2s));
  for (const OwnerProcess& owner : owners_) {
    for (const MasterProcess* master : cluster_.master_hosts()) {
      network_.cut(*master, owner);
    }
  }
  set_traffic(false);
  world_.run_for(100ms);
  std::set<WriteId> saved;
  oracle_.for_each_record([&](const protocol::Record& record) { saved.insert(record.value.id); });
  oracle_.forbid_losses(saved);
  shut_down_all();
  network_.heal();
  std::ranges::for_each(owners_, &OwnerProcess::start);
  await([this] { return what_is_unhealed(); });
  oracle_.forbid_losses({});
}

// The value must outlast the stop. Once the masters are back in reach, the stop must end.
void Simulation::stop_without_disk_or_masters() {
  const auto story = static_cast<Partner>(world_.random.below(7));
  world_.log("an owner stops without disk or masters, in story " + std::to_string(raw(story)));
  OwnerProcess& leaver = owners_.front();
  for (OwnerProcess& owner : owners_) {
    if (&owner == &leaver || story == Partner::kDismissed) {
      start_without_disk(owner);
    }
  }
  const std::optional<protocol::Record> record = put_one_value_on(leaver);
  if (!record) {
    return;
  }
  oracle_.forbid_losses({record->value.id});
  OwnerProcess* successor = play(story, leaver, *record);
  if (story == Partner::kOutlived && successor != nullptr && cluster_.keeps_pools) {
    for (OwnerProcess& owner : owners_) {
      if (&owner != &leaver && &owner != successor) {
        owner.kill();  // Or it would take the value.
      }
    }
    claim_and_miss_the_answer(leaver);
    stop_or_stay(*successor);
  } else if (story != Partner::kOutlived && successor != nullptr) {
    successor->kill_with_pool();
  }
  if (story == Partner::kClosed && cluster_.keeps_pools && world_.chance(0.5)) {
    leaver.kill();
    leaver.start();
  }
  stop_or_stay(leaver);

  network_.heal();
  std::ranges::for_each(owners_, &OwnerProcess::start_if_dead);
  await([this] { return who_has_yet_to_stop(); });
  await([this] { return what_is_unhealed(); });
  end_late_drains();
  oracle_.forbid_losses({});
}

// It ends with the leaver cut off. Returns the owner that has taken the partner's place, if any.
OwnerProcess* Simulation::play(Partner story, OwnerProcess& leaver,
                               const protocol::Record& record) {
  const Incarnation second = other_holder(record, leaver);
  OwnerProcess& partner = *running_as(second);
  OwnerProcess* successor = nullptr;
  switch (story) {
    case Partner::kClosed:
      for (const bool rots = world_.chance(0.5); rots && partner.disk()->keeps(record.value.id);) {
        partner.disk()->any_drive().flip_a_bit();
      }
      shut_down(partner);
      cut_from_masters(leaver);
      break;
    case Partner::kEmptied:
      shut_down(partner);
      for (const OwnerProcess& owner : owners_) {
        network_.cut_both_ways(leaver, owner);  // Or the value would be repaired.
      }
      partner.disk()->replace({});
      partner.start();
      await([&] { return leaver.core().fleet().is_fenced(second) ? "" : "a fence is unheard"; });
      cut_from_masters(leaver);
      break;
    case Partner::kReplaced:
      shut_down(partner);
      successor = replace_holder(partner, leaver);
      cut_from_masters(leaver);
      break;
    case Partner::kDismissed:
      cut_from_masters(leaver);
      cut_from_masters(partner);
      successor = replace_holder(partner, leaver);
      break;
    case Partner::kOutlived:
      for (OwnerProcess& owner : owners_) {
        if (&owner != &leaver && &owner != &partner) {
          start_without_disk(owner);
        }
      }
      cut_from_masters(leaver);
      cut_from_masters(partner);
      successor = replace_holder(partner, leaver);
      shut_down(partner);
      break;
    case Partner::kLostUnheard:
      shut_down(partner);
      cut_from_masters(leaver);
      partner.disk()->replace({});
      break;
    case Partner::kReleased:
      cut_from_masters(leaver);
      cut_from_masters(partner);
      successor = replace_holder(partner, leaver);
      break;
  }
  return successor;
}

void Simulation::shut_down(OwnerProcess& owner) {
  tell_to_stop(owner);
  world_.run_for(1ms);
  const Duration overdue_at = world_.now() + 3s;
  await([&] {
    const bool is_overdue = world_.now() >= overdue_at;
    return owner.core().try_to_go(is_overdue, owner.clock()) ? "" : "a shutdown has not ended";
  });
  owner.lose_power();
}

// Null if nobody takes the value, or if the leaver, which may be silent, is replaced first.
OwnerProcess* Simulation::replace_holder(const OwnerProcess& holder, const OwnerProcess& leaver) {
  operator_.order(protocol::Action::kDrainOwner, holder.name());
  OwnerProcess* successor = nullptr;
  const auto is_replaced = [&] {
    oracle_.for_each_record([&](const protocol::Record& record) {
      OwnerProcess* other = running_as(other_holder(record, leaver));
      const bool is_leavers = protocol::names(record.holders, leaver.incarnation());
      successor = is_leavers && other != &holder ? other : nullptr;
    });
    return successor != nullptr;
  };
  world_.run_until(is_replaced, 5s);
  world_.run_for(2s);  // So that it has synced, and those who can have heard.
  return successor;
}

void Simulation::cut_from_masters(const OwnerProcess& owner) {
  for (const MasterProcess* master : cluster_.master_hosts()) {
    network_.cut_both_ways(*master, owner);
  }
}

void Simulation::start_without_disk(OwnerProcess& owner) {
  owner.kill_with_pool();
  owner.disk()->set_faults({.is_unusable = true});
  owner.start();
  await([this] { return what_is_unhealed(); });
  world_.run_for(3 * protocol::kRenewalInterval);  // So that all have heard of it.
}

// Empty if the copies have gone elsewhere.
std::optional<protocol::Record> Simulation::put_one_value_on(OwnerProcess& owner) {
  Worker& worker =
      *std::ranges::find(workers_, &owner, [](const Worker& one) { return &one.owner(); });
  worker.put({keys_.hot.front()}, /*pin=*/false, /*if_absent=*/false, kCalmTimeout);
  await_success(worker, "a put");
  world_.run_for(2s);  // So that it is on the other's disk, and the masters know of that disk.
  std::optional<protocol::Record> held;
  oracle_.for_each_record([&](const protocol::Record& record) {
    held = protocol::names(record.holders, owner.incarnation()) ? record : held;
  });
  return held;
}

void Simulation::claim_and_miss_the_answer(OwnerProcess& owner) {
  owner.kill();
  network_.heal();
  owner.start();
  bool is_named = false;
  for (const Duration end = world_.now() + 5s; !is_named && world_.now() < end;) {
    world_.run_for(50us);
    oracle_.for_each_record([&](const protocol::Record& record) {
      is_named = owner.incarnation() != Incarnation{} &&
                 protocol::names(record.holders, owner.incarnation());
    });
  }
  cut_from_masters(owner);
}

// One that goes takes its pool along.
void Simulation::stop_or_stay(OwnerProcess& owner) {
  tell_to_stop(owner);
  world_.run_for(1ms);
  if (world_.run_until([&] { return goes(owner); }, kTimeToLastResort)) {
    world_.log(owner.name() + " has gone");
    owner.kill_with_pool();
  }
}

// Each is started again once it has gone.
std::string Simulation::who_has_yet_to_stop() {
  std::string staying;
  for (OwnerProcess& owner : owners_) {
    if (goes(owner)) {
      owner.kill_with_pool();
      owner.start();
    } else if (owner.is_running() && owner.core().fleet().is_told_to_stop()) {
      staying = owner.name() + " has not stopped";
    }
  }
  return staying;
}

}  // namespace poolkv::sim
