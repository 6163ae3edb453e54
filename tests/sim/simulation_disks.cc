// What a run asks of owners that have disks, beyond what it asks of all.
#include "sim/simulation.h"

namespace poolkv::sim {

using owner::DiskCopy;
using owner::DiskStage;

namespace {

// Two laps of the slowest scrub over the largest disk.
constexpr Duration kTimeToScrub = 120s;
constexpr uint64_t kRoomyDiskPerPool = 2;

}  // namespace

// Unless it is roomy, it may be smaller than the pool, or missing.
void Simulation::give_disk(OwnerProcess& owner, bool is_roomy) {
  const uint64_t least = is_roomy ? kRoomyDiskPerPool * owner.pool_bytes() : 16 * kKiB;
  if (is_roomy || world_.chance(0.8)) {
    owner.set_disk_bytes(least + world_.random.below(2 * owner.pool_bytes()));
  }
}

// Nobody reads, so only the owners' own scrubs and audits can find these.
void Simulation::await_sound_disks() {
  const auto what_is_wrong = [this]() -> std::string {
    std::set<WriteId> values;
    oracle_.for_each_record(
        [&](const protocol::Record& record) { values.insert(record.value.id); });
    for (OwnerProcess& owner : owners_) {
      if (!owner.is_running()) {
        continue;
      }
      for (const DiskCopy& copy : owner.core().disk_copies().by_row()) {
        if (copy.is_saved() && !owner.drive().is_intact(copy.entry)) {
          return owner.name() + " keeps a bad copy on its disk";
        }
        if (copy.stage == DiskStage::kPinned && !values.contains(copy.entry.value.id)) {
          return owner.name() + " keeps a pin on its disk that has ended";
        }
      }
      if (owner.is_recovering()) {
        return owner.name() + " is still recovering";
      }
    }
    return "";
  };
  if (!world_.run_until([&] { return what_is_wrong().empty(); }, kTimeToScrub)) {
    world_.require(false, "long after healing, " + what_is_wrong());
  }
}

// Values may be evicted to make room on the disks, but none may be lost.
void Simulation::stop_and_start_all_owners() {
  const auto is_fit = [](OwnerProcess& owner) {
    // Nothing can tell that the write of a row was lost, until the next start.
    const auto has_row = [&](const DiskCopy& copy) {
      return !copy.is_saved() || owner.drive().has_row(copy.entry);
    };
    return owner.disk_bytes() >= kRoomyDiskPerPool * owner.pool_bytes() &&
           std::ranges::all_of(owner.core().disk_copies().by_row(), has_row) &&
           owner.core().report(owner.clock()).disk.state != protocol::DiskState::kUnusable;
  };
  if (!std::ranges::all_of(owners_, is_fit)) {
    return;
  }
  world_.log("stopping all owners");
  ++world_.tally.planned_stops;
  const uint64_t losses = world_.tally.losses;
  for (OwnerProcess& owner : owners_) {
    owner.after(world_.between(0ms, 100ms), [&owner] { owner.stop(); });
  }
  await([this] {
    return std::ranges::any_of(owners_, &OwnerProcess::is_running) ? "a stop has not ended" : "";
  });
  for (OwnerProcess& owner : owners_) {
    owner.drive().lose_power();
    world_.run_for(world_.between(0ms, world_.chance(0.2) ? 5s : 100ms));
    owner.start();
  }
  await([this] { return what_is_unhealed(); });
  world_.require(world_.tally.losses == losses, "a planned stop of all owners lost a value");
}

// It is the only owner that may share its machine, so the others can take all its copies.
void Simulation::drain_an_heir() {
  OwnerProcess& heir = owners_.front();
  world_.log("restarting and draining " + heir.name());
  const uint64_t losses = world_.tally.losses;
  if (settings_.replicas > 1) {  // Otherwise the crash itself may lose values.
    heir.restart();
  }
  await([&] { return heir.incarnation() == Incarnation{} ? "an owner has not registered" : ""; });
  // Like the tool, again and again: the root's leader may be changing.
  await([&] {
    operator_.order(protocol::Action::kDrainOwner, heir.name());
    return heir.core().report(heir.clock()).leaving ? "" : "an order to drain has not arrived";
  });
  await([&] {
    bool is_named = false;
    oracle_.for_each_record([&](const protocol::Record& record) {
      is_named |= std::ranges::any_of(record.holders, [&](auto one) { return heir.was(one); });
    });
    return is_named ? "a drain has not emptied a disk" : "";
  });
  heir.restart();
  await([this] { return what_is_unhealed(); });
  world_.require(world_.tally.losses == losses, "a drain lost a value");
}

// It hangs before it is open, or in the midst of the recovery, and answers only after the repairs.
void Simulation::outlast_a_hung_disk() {
  OwnerProcess& heir = owners_.front();
  world_.log("restarting " + heir.name() + " on a disk that hangs");
  // The crash may take a last copy that was only in memory. The hang may take nothing.
  std::set<WriteId> written;
  for (const DiskCopy& copy : heir.core().disk_copies().by_row()) {
    if (copy.is_saved() && heir.drive().has_row(copy.entry)) {
      written.insert(copy.entry.value.id);
    }
  }
  uint64_t most_losses = world_.tally.losses;
  oracle_.for_each_record([&](const protocol::Record& record) {
    const bool is_last = settings_.replicas == 1 && heir.was(record.holders.front());
    most_losses += is_last && !written.contains(record.value.id) ? 1 : 0;
  });
  heir.restart();
  world_.run_for(world_.between(0ms, 400ms));
  heir.drive().faults.is_hung = true;
  await([&] {
    const bool holds_up_repairs =
        heir.is_recovering() && !heir.core().report(heir.clock()).disk.is_overdue;
    return holds_up_repairs ? "repairs still wait for a disk that hangs" : "";
  });
  if (settings_.replicas > 1) {  // Otherwise only that disk has its values.
    await([this] { return what_is_unhealed(); });
  }
  heir.drive().faults = {};
  await([&] {
    return heir.is_recovering() ? "a recovery has not ended since its disk answered" : "";
  });
  await([this] { return what_is_unhealed(); });
  world_.require(world_.tally.losses <= most_losses, "a disk that hung lost a value");
  await([&] { return heir.drive().is_idle() ? "" : "a disk is never idle"; });
  await_sound_disks();
}

// A copy that has missed its revocation may stay until it is the oldest. So only those count that a
// record names now, and only if no leader changes. A pin is never the oldest, and must always go.
void Simulation::empty_the_store_and_its_disks() {
  const std::map<GroupId, Term> terms = terms_now();
  std::set<std::pair<Incarnation, WriteId>> named;
  oracle_.for_each_record([&](const protocol::Record& record) {
    for (const Incarnation holder : protocol::named(record.holders)) {
      named.emplace(holder, record.value.id);
    }
  });
  std::set<std::pair<Incarnation, WriteId>> stale;
  for (OwnerProcess& owner : owners_) {
    for (const DiskCopy& copy : owner.core().disk_copies().by_row()) {
      if (copy.is_saved() && !named.contains({owner.incarnation(), copy.entry.value.id})) {
        stale.emplace(owner.incarnation(), copy.entry.value.id);
      }
    }
  }
  use_and_empty_the_store();
  await_sound_disks();
  await([&] {
    return what_has_leaked_on_disks([&](Incarnation owner, WriteId value) {
      return stale.contains({owner, value}) || terms_now() != terms;
    });
  });
}

std::string Simulation::what_has_leaked_on_disks(
    const std::function<bool(Incarnation, WriteId)>& may_stay) {
  for (OwnerProcess& owner : owners_) {
    const owner::DiskCopies& disk = owner.core().disk_copies();
    uint32_t pages = disk.free_pages();
    for (const DiskCopy& copy : disk.by_row()) {
      if (copy.is_saved() && may_stay(owner.incarnation(), copy.entry.value.id)) {
        pages += copy.pages();
      } else if (copy.stage != DiskStage::kFree) {
        return owner.name() + " has a copy on its disk after every key was deleted";
      }
    }
    if (pages != disk.pages() || !owner.drive().is_idle()) {
      return owner.name() + " has pages in use that belong to no copy";
    }
  }
  return "";
}

}  // namespace poolkv::sim
