// What the nemesis does to owners' disks, and to owners that have them.
#include "sim/nemesis.h"

namespace poolkv::sim {

void Nemesis::strike_disks(Duration mean_gap) {
  static constexpr std::array kFaults{
      &Nemesis::hinder_drive,    &Nemesis::hinder_drive, &Nemesis::hinder_drive,
      &Nemesis::flip_bits,       &Nemesis::cut_power,    &Nemesis::cut_all_power,
      &Nemesis::crash_loop,      &Nemesis::swap_drive,   &Nemesis::swap_drive,
      &Nemesis::stop_as_planned, &Nemesis::move_drive,
  };
  if (!mean_gap_) {
    return;
  }
  if (OwnerProcess& owner = any_owner(); world_.chance(0.5)) {
    drive_backups_[owner.name()] = owner.drive().contents();
  }
  (this->*kFaults[world_.random.below(kFaults.size())])();
  world_.after(world_.between(0ms, 2 * mean_gap), [=, this] { strike_disks(mean_gap); });
}

void Nemesis::hinder_drive() {
  const std::array<std::pair<std::string, MemoryDrive::Faults>, 6> kinds{{
      {"unusable", {.is_unusable = true}},
      {"hung", {.is_hung = true}},
      {"full", {.is_full = true}},
      {"slow", {.longest_step = world_.chance(0.5) ? 50ms : 3s}},
      {"failing", {.errors = world_.random.fraction()}},
      {"forgetful", {.lost_writes = 0.3}},
  }};
  const auto& [kind, faults] = kinds[world_.random.below(kinds.size())];
  OwnerProcess& owner = any_owner();
  owner.drive().faults = faults;
  if (faults.is_unusable || world_.chance(0.3)) {  // So that it hits a recovery.
    owner.restart();
  }
  undo_later(kind + " disk on " + owner.name(), [&owner] { owner.drive().faults = {}; });
}

void Nemesis::flip_bits() {
  OwnerProcess& owner = any_owner();
  for (uint64_t count = 1 + world_.random.below(12); count > 0; --count) {
    owner.drive().flip_a_bit();
  }
  undo_later("flip bits on the disk of " + owner.name(), [] {});
}

void Nemesis::cut_power() {
  cut_power_of(any_owner());
}

void Nemesis::cut_all_power() {
  for (OwnerProcess* owner : cluster_.owners) {
    cut_power_of(*owner);
  }
}

void Nemesis::cut_power_of(OwnerProcess& owner) {
  owner.kill();
  owner.drive().lose_power();
  undo_later("power loss on " + owner.name(), [&owner] { owner.start_if_dead(); });
}

// More restarts than the root keeps track of, some of them in the midst of a recovery.
void Nemesis::crash_loop() {
  OwnerProcess& owner = any_owner();
  for (uint64_t count = 1 + world_.random.below(7); count > 0; --count) {
    go_on_after(world_.between(0ms, 2s), [&owner] { owner.restart(); });
  }
  undo_later("crash loop of " + owner.name(), [] {});
}

// Another owner's disk is let in, as if its header lied, since the masters must not rely on that.
void Nemesis::swap_drive() {
  OwnerProcess& owner = any_owner();
  OwnerProcess& source = world_.chance(0.6) ? owner : any_owner();
  owner.kill();
  owner.drive().replace(drive_backups_[source.name()]);
  if (world_.chance(0.2)) {
    owner.set_disk_bytes(world_.chance(0.5) ? owner.disk_bytes() / 2 : source.disk_bytes());
  }
  undo_later("an old disk of " + source.name() + " on " + owner.name(),
             [&owner] { owner.start_if_dead(); });
}

// One owner or all. The end of the fault is their --drain-timeout.
void Nemesis::stop_as_planned() {
  for (OwnerProcess* owner : world_.chance(0.5) ? cluster_.owners : std::vector{&any_owner()}) {
    owner->stop();
    undo_later("stop " + owner->name(), [owner] { owner->restart(); });
  }
}

// For a while the owner and its disk are on a machine that may have the other copies.
void Nemesis::move_drive() {
  OwnerProcess& owner = any_owner();
  const std::string machine = any_owner().home();
  owner.restart_on(machine);
  undo_later("move " + owner.name() + " to machine " + machine,
             [&owner] { owner.restart_on(owner.home()); });
}

}  // namespace poolkv::sim
