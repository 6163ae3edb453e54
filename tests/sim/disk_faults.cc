// What the nemesis does to owners' disks, beside all the usual faults.
#include "sim/nemesis.h"

namespace poolkv::sim {

void Nemesis::strike_at_owner_disks() {
  static constexpr std::array kFaults{
      &Nemesis::hinder_drive, &Nemesis::hinder_drive, &Nemesis::hinder_drive,
      &Nemesis::flip_bits,    &Nemesis::cut_power,    &Nemesis::swap_drive,
  };
  OwnerProcess& owner = any_owner();
  if (owner.disk() == nullptr) {
    return;
  }
  if (cluster_.has_several_drives && world_.chance(0.15)) {
    change_list_of_drives(owner);
  } else if (world_.chance(0.3)) {
    world_.chance(0.5) ? crash_in_a_loop() : cut_power_of_all_owners();
  } else {
    (this->*kFaults[world_.random.below(kFaults.size())])(owner);
  }
  for (OwnerProcess* other : cluster_.owners) {
    if (other->disk() != nullptr && world_.chance(0.5)) {
      drive_backups_[other->name()] = other->disk()->images();
    }
  }
}

void Nemesis::hinder_drive(OwnerProcess& owner) {
  const std::array<std::pair<std::string, OwnerDrive::Faults>, 9> kinds{{
      {"unusable", {.is_unusable = true}},
      {"hung", {.is_hung = true}},
      {"full", {.is_full = true}},
      {"slow", {.longest_step = world_.chance(0.5) ? 50ms : 3s}},
      {"failing", {.errors = world_.random.fraction()}},
      {"unreadable", {.fails_reads = true}},
      {"unsyncable", {.fails_syncs = true}},
      {"sync-holding", {.holds_syncs = true}},
      {"forgetful", {.lost_writes = 0.3}},
  }};
  const auto& [kind, faults] = kinds[world_.random.below(kinds.size())];
  OwnerDrive& drive = owner.disk()->any_drive();
  drive.faults = faults;
  if (faults.is_unusable || world_.chance(0.3)) {  // So that it meets the start of a run.
    owner.kill();
    owner.start();
  }
  undo_later(kind + " " + drive.name() + " on " + owner.name(), [&drive] { drive.faults = {}; });
}

void Nemesis::flip_bits(OwnerProcess& owner) {
  for (uint64_t count = 1 + world_.random.below(24); count > 0; --count) {
    owner.disk()->any_drive().flip_a_bit();
  }
  undo_later("flip bits on the disk of " + owner.name(), [] {});
}

void Nemesis::cut_power(OwnerProcess& owner) {
  owner.lose_power();
  undo_later("power loss on " + owner.name(), [&owner] { owner.start_if_dead(); });
}

void Nemesis::cut_power_of_all_owners() {
  for (OwnerProcess* owner : cluster_.owners) {
    cut_power(*owner);
  }
}

void Nemesis::change_list_of_drives(OwnerProcess& owner) {
  world_.chance(0.5) ? owner.lose_power() : owner.kill();
  OwnerDrive& drive = owner.disk()->any_drive();
  const bool adds = owner.disk()->drives().size() < 5 && world_.chance(0.3);
  if (adds) {
    owner.add_drive(drive.pages() * owner::kDiskPageBytes);
  } else {
    drive.faults = {.is_left_out = true};
  }
  owner.start();
  undo_later((adds ? "a new drive" : "no " + drive.name()) + " on " + owner.name(),
             [&drive] { drive.faults = {}; });
}

// Another owner's disk is let in, as if its name lied, since the masters must not rely on that.
void Nemesis::swap_drive(OwnerProcess& owner) {
  const OwnerProcess& source = world_.chance(0.6) ? owner : any_owner();
  world_.chance(0.5) ? owner.lose_power() : owner.kill();
  const bool is_only_the_label = world_.chance(0.3);
  OwnerDrive& drive = owner.disk()->any_drive();
  std::vector<DiskImage>& backups = drive_backups_[source.name()];
  backups.resize(std::max<size_t>(backups.size(), 1));
  const size_t backup = backups.size() > 1 ? world_.random.below(backups.size()) : 0;
  DiskImage image = is_only_the_label ? drive.image() : backups[backup];
  if (is_only_the_label) {
    image.damage_label();
  }
  drive.replace(image);
  undo_later((is_only_the_label ? "a damaged label" : "an old disk of " + source.name()) + " on " +
                 owner.name(),
             [&owner] { owner.start_if_dead(); });
}

}  // namespace poolkv::sim
