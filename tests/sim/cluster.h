#pragma once

#include "protocol/fleet.h"
#include "sim/lineage.h"
#include "sim/network.h"
#include "sim/oracle.h"

namespace poolkv::sim {

class MasterProcess;
class OwnerProcess;

// What the simulated processes share: the world, and the ways to find each other in it.
struct Cluster {
  World& world;
  Network& network;
  Oracle& oracle;
  protocol::Settings settings;
  std::vector<MasterProcess*> masters;
  // Another host with the name of one of those. It runs only while one is replacing the other.
  MasterProcess* twin = nullptr;
  std::vector<OwnerProcess*> owners;
  size_t founders = 0;  // The masters may include a spare besides.
  size_t spread_from = 0;
  size_t zones = 0;
  bool keeps_pools = false;  // Otherwise every run of an owner begins empty.
  bool has_disks = false;    // Most owners do, and the first one always.
  bool has_several_drives = false;
  bool has_tenant = false;  // Then half of the keys are in a named namespace, and workers clear.
  uint64_t last_id = 0;     // Of links, workers and transfers.
  Lineages lineages;
  protocol::NamespaceId tenants_id{1};  // It changes if the name is removed and comes back.

  protocol::NamespaceId namespace_of(const Digest& key) const {
    return has_tenant ? Oracle::namespace_of(key) : protocol::kDefaultNamespace;
  }

  protocol::NamespaceId id_of(protocol::NamespaceId first_id) const {
    return first_id == protocol::kDefaultNamespace ? first_id : tenants_id;
  }

  std::vector<MasterProcess*> master_hosts() const {
    std::vector<MasterProcess*> hosts = masters;
    if (twin != nullptr) {
      hosts.push_back(twin);
    }
    return hosts;
  }
};

}  // namespace poolkv::sim
