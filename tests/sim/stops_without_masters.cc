// Owners that stop while they are cut off from the masters. These scenes begin with an empty store.
#include "sim/simulation.h"

namespace poolkv::sim {

namespace {

constexpr Duration kTimeToLastResort = 12s;

// What has become of the other holder by the time that an owner without a disk stops.
enum class Partner : uint8_t {
  kClosed,     // It has shut down. A row of its may have rotted before.
  kEmptied,    // It has shut down, and come back with an empty disk.
  kReplaced,   // It has shut down and been replaced, and its successor is lost.
  kDismissed,  // It has no disk. It has been replaced unawares, and its successor is lost.
  kOutlived,   // It has been replaced unawares and shut down, and its successor stops too.
};

bool goes(OwnerProcess& owner) {
  return owner.is_running() && owner.core().try_to_go(/*is_overdue=*/true, owner.clock());
}

void tell_to_stop(OwnerProcess& owner) {
  owner.after(0ms, [&owner] { owner.core().leave(); });
}

}  // namespace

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

// The value must outlast the stop. And if the closed disk has it, the stop must end.
void Simulation::stop_without_disk_or_masters() {
  const auto story = static_cast<Partner>(world_.random.below(5));
  world_.log("an owner stops without disk or masters, in story " + std::to_string(int(story)));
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
  const Incarnation first = leaver.incarnation();
  const Incarnation second = record->holders[record->holders[0] == first ? 1 : 0];
  OwnerProcess& partner = *running_as(second);
  oracle_.forbid_losses({record->value.id});

  const auto shut_down_partner = [&] {
    tell_to_stop(partner);
    world_.run_for(1ms);
    const Duration overdue_at = world_.now() + 3s;
    await([&] {
      const bool goes = partner.core().try_to_go(world_.now() >= overdue_at, partner.clock());
      return goes ? "" : "a shutdown has not ended";
    });
    partner.lose_power();
  };
  // Null if nobody takes the value, as when the others share the leaver's machine.
  const auto replace_partner = [&]() -> OwnerProcess* {
    operator_.order(protocol::Action::kDrainOwner, partner.name());
    OwnerProcess* successor = nullptr;
    const auto is_replaced = [&] {
      oracle_.for_each_record([&](const protocol::Record& now) {
        const Incarnation other = now.holders[now.holders[0] == first ? 1 : 0];
        successor = other != second && other != protocol::kVacancy ? running_as(other) : nullptr;
      });
      return successor != nullptr;
    };
    world_.run_until(is_replaced, 5s);
    world_.run_for(2s);  // So that it has synced, and those who can have heard.
    return successor;
  };

  OwnerProcess* successor = nullptr;
  switch (story) {
    case Partner::kClosed:
      while (world_.chance(0.999) && partner.drive()->keeps(record->value.id)) {
        partner.drive()->flip_a_bit();
      }
      shut_down_partner();
      cut_from_masters(leaver);
      break;
    case Partner::kEmptied:
      shut_down_partner();
      for (const OwnerProcess& owner : owners_) {
        network_.cut_both_ways(leaver, owner);  // Or the value would be repaired.
      }
      partner.drive()->replace({});
      partner.start();
      await([&] { return leaver.core().fleet().is_fenced(second) ? "" : "a fence is unheard"; });
      cut_from_masters(leaver);
      break;
    case Partner::kReplaced:
      shut_down_partner();
      successor = replace_partner();
      cut_from_masters(leaver);
      break;
    case Partner::kDismissed:
      cut_from_masters(leaver);
      cut_from_masters(partner);
      successor = replace_partner();
      break;
    case Partner::kOutlived:
      for (OwnerProcess& owner : owners_) {
        if (&owner != &leaver && &owner != &partner) {
          start_without_disk(owner);
        }
      }
      cut_from_masters(leaver);
      cut_from_masters(partner);
      successor = replace_partner();
      shut_down_partner();
      break;
  }

  if (story == Partner::kOutlived && successor != nullptr && cluster_.keeps_pools) {
    claim_and_miss_the_answer(leaver);
    stop_or_stay(*successor);
  } else if (story != Partner::kOutlived && successor != nullptr) {
    successor->kill_with_pool();
  }
  if (story == Partner::kClosed && cluster_.keeps_pools && world_.chance(0.5)) {
    leaver.kill();
    leaver.start();
  }
  const bool has_gone = stop_or_stay(leaver);
  world_.require(has_gone || story != Partner::kClosed, "a receipt has not let its owner go");

  network_.heal();
  std::ranges::for_each(owners_, &OwnerProcess::start_if_dead);
  await([this] { return who_has_yet_to_stop(); });
  end_late_drains();
  await([this] { return what_is_unhealed(); });
  oracle_.forbid_losses({});
}

void Simulation::cut_from_masters(const OwnerProcess& owner) {
  for (const MasterProcess* master : cluster_.master_hosts()) {
    network_.cut_both_ways(*master, owner);
  }
}

void Simulation::start_without_disk(OwnerProcess& owner) {
  owner.kill_with_pool();
  owner.drive()->faults = {.is_unusable = true};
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
bool Simulation::stop_or_stay(OwnerProcess& owner) {
  tell_to_stop(owner);
  world_.run_for(1ms);
  const bool has_gone = world_.run_until([&] { return goes(owner); }, kTimeToLastResort);
  if (has_gone) {
    world_.log(owner.name() + " has gone");
    owner.kill_with_pool();
  }
  return has_gone;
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
