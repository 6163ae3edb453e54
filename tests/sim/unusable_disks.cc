#include "sim/unusable_disks.h"

#include "sim/owner_process.h"

namespace poolkv::sim {

namespace {

// Null unless a holder has a disk, and every owner that could take the value has an unusable one.
OwnerProcess* only_kind_of_taker(const Cluster& cluster, const protocol::Record& record) {
  std::set<std::string> machines;
  bool has_disk = false;
  for (const OwnerProcess* owner : cluster.owners) {
    if (protocol::names(record.holders, owner->incarnation())) {
      machines.insert(owner->machine());
      has_disk = has_disk || owner->uses_its_disk();
    }
  }
  if (record.pinned || !has_disk || machines.size() == protocol::named(record.holders).size()) {
    return nullptr;
  }
  std::vector<OwnerProcess*> takers = cluster.owners;
  std::erase_if(takers, [&](const OwnerProcess* one) { return machines.contains(one->machine()); });
  const auto lacks_its_disk = [](const OwnerProcess* one) {
    return one->drive() != nullptr && !one->uses_its_disk();
  };
  return !takers.empty() && std::ranges::all_of(takers, lacks_its_disk) ? takers.front() : nullptr;
}

}  // namespace

bool mend_a_disk_that_repair_needs(Cluster& cluster) {
  const auto serves = [](OwnerProcess* owner) {
    return owner->is_running() && !owner->core().report(owner->clock()).leaving;
  };
  if (!std::ranges::all_of(cluster.owners, serves)) {
    return false;
  }
  OwnerProcess* owner = nullptr;
  cluster.oracle.for_each_record([&](const protocol::Record& record) {
    owner = owner != nullptr ? owner : only_kind_of_taker(cluster, record);
  });
  if (owner == nullptr) {
    return false;
  }
  cluster.world.log("mending the disk of " + owner->name());
  owner->kill();
  if (owner->drive()->image().label.fleet != cluster.oracle.fleet()) {
    owner->drive()->replace({});
  }
  owner->start();
  return cluster.world.run_until([&] { return owner->core().is_ready(owner->clock()); }, 40s) ||
         owner->uses_its_disk();
}

}  // namespace poolkv::sim
