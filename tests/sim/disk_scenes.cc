// What must hold for owners that have disks, beyond what must for all.
#include "owner/core/disk/tuning.h"
#include "sim/simulation.h"

namespace poolkv::sim {

using owner::DiskCopy;

// Pools then hold only a part of the values, and the rest lie on the disks.
void Simulation::fill_disks() {
  await([this] { return what_is_unhealed(); });
  work_for(200ms);  // So that every worker attaches.
  for (size_t index = 0; index < keys_.cold.size(); ++index) {
    Worker& worker = workers_[index % workers_.size()];
    worker.put({keys_.cold[index]}, false, false, kCalmTimeout);
    await_idle(worker);
  }
}

std::string Simulation::what_ails_the_disk_of(OwnerProcess& owner) {
  const OwnerDrive* drive = owner.drive();
  if (drive == nullptr ||
      owner.core().report(owner.clock()).disk->state == protocol::DiskState::kUnusable) {
    return "";
  }
  const owner::DiskCopies& disk = owner.core().copies().disk();
  uint32_t pages = disk.free_pages();
  for (const DiskCopy& copy : disk.by_row()) {
    if (copy.is_saved() && !drive->image().is_intact(copy.row)) {
      return owner.name() + " keeps a copy that has rotted on its disk";
    }
    pages += copy.is_saved() ? copy.pages() : 0;
  }
  for (const owner::DiskRow& row : drive->image().contents().rows) {
    if (disk.find(row.value.id) == nullptr &&
        !oracle_.was_harmed_on_disk(owner.name(), row.value)) {
      return owner.name() + " has left the row of a copy that has ended";
    }
  }
  return pages == disk.pages() ? "" : owner.name() + " has pages in use for no saved copy";
}

// For so long that its operations are given up. They then land after all, amid other traffic.
void Simulation::outlast_a_hung_disk() {
  OwnerProcess& owner = owners_.front();
  world_.log("the disk of " + owner.name() + " hangs");
  set_traffic(true);
  world_.run_for(world_.between(0ms, 100ms));
  owner.drive()->faults.is_hung = true;
  world_.run_for(world_.between(owner::kDiskTimeout, 2 * owner::kDiskHangsAfter));
  owner.drive()->faults = {};
  world_.run_for(200ms);
  set_traffic(false);
  await([this] { return what_is_unhealed(); });
}

}  // namespace poolkv::sim
