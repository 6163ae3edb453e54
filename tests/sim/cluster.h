#pragma once

#include "protocol/fleet.h"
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
  std::vector<OwnerProcess*> owners;
  size_t founders = 0;   // The masters may include a spare besides.
  uint64_t last_id = 0;  // Of links, workers and transfers.
};

}  // namespace poolkv::sim
