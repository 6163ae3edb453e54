#include "sim/unusable_disks.h"

#include "sim/owner_process.h"

namespace poolkv::sim {

namespace {

protocol::DiskReport disk_report_of(OwnerProcess& owner) {
  return owner.incarnation() != Incarnation{} ? *owner.core().report(owner.clock()).disk
                                              : protocol::DiskReport{};
}

bool has_given_up_its_disk(OwnerProcess* owner) {
  const protocol::DiskReport disk = disk_report_of(*owner);
  return disk.state == protocol::DiskState::kUnusable && !*disk.is_stand_in;
}

bool depends_on_disk_of(const Cluster& cluster, OwnerProcess& owner,
                        const protocol::Record& record) {
  std::set<std::string> machines;
  bool has_disk = false;
  for (const OwnerProcess* holder : cluster.owners) {
    if (holder->incarnation() != Incarnation{} &&
        protocol::names(record.holders, holder->incarnation())) {
      machines.insert(holder->machine());
      has_disk = has_disk || holder->disk() != nullptr;
    }
  }
  const auto holders = protocol::named(record.holders);
  if (machines.empty()) {
    const protocol::Member* member = owner.core().fleet().find(owner.incarnation());
    return member != nullptr &&
           std::ranges::find_first_of(holders, member->pool->awaited) != holders.end();
  }
  std::vector<OwnerProcess*> takers = cluster.owners;
  std::erase_if(takers, [&](const OwnerProcess* one) { return machines.contains(one->machine()); });
  return !record.pinned && has_disk && machines.size() < holders.size() &&
         !machines.contains(owner.machine()) && std::ranges::all_of(takers, has_given_up_its_disk);
}

// The pin has moved from that disk to a holder that has none, and only a mended disk could take it.
bool pin_waits_for_disk_of(const Cluster& cluster, OwnerProcess& owner,
                           const protocol::Record& record) {
  const Digest& key = record.value.key;
  const master::ShardState& state = cluster.oracle.state_of(shard_of(key, cluster.settings.shards));
  const protocol::Member* member = owner.core().fleet().find(owner.incarnation());
  const auto is_former = [&](Incarnation run) { return state.handovers().is_former(key, run); };
  if (!record.pinned || member == nullptr ||
      std::ranges::none_of(member->pool->awaited, is_former)) {
    return false;
  }
  std::set<std::string> with_disks;
  for (const OwnerProcess* other : cluster.owners) {
    if (other->incarnation() != Incarnation{} && other->uses_its_disk()) {
      with_disks.insert(other->machine());
    }
  }
  return with_disks.size() < cluster.settings.replicas;
}

}  // namespace

bool needs_its_disk_mended(const Cluster& cluster, OwnerProcess& owner) {
  bool is_needed = false;
  if (disk_report_of(owner).lacks_kept_disk()) {
    cluster.oracle.for_each_record([&](const protocol::Record& record) {
      is_needed = is_needed || depends_on_disk_of(cluster, owner, record) ||
                  pin_waits_for_disk_of(cluster, owner, record);
    });
  }
  return is_needed;
}

std::set<std::string> owners_that_lack_disks(const Cluster& cluster) {
  std::set<std::string> names;
  for (const OwnerProcess* owner : cluster.owners) {
    if (owner->disk() != nullptr && !owner->uses_every_drive()) {
      names.insert(owner->name());
    }
  }
  return names;
}

void mend_disk(Cluster& cluster, OwnerProcess& owner) {
  cluster.world.log("mending the disk of " + owner.name());
  const bool is_foreign = std::ranges::any_of(owner.disk()->drives(), [&](const OwnerDrive& drive) {
    return drive.image().label.id != 0 && drive.image().label.fleet != cluster.oracle.fleet();
  });
  is_foreign || *disk_report_of(owner).is_stand_in ? owner.kill_with_pool() : owner.kill();
  owner.start();
}

}  // namespace poolkv::sim
