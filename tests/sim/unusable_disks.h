// What only an operator can do for an owner that lacks its disk. All else must heal by itself.
#pragma once

#include "sim/cluster.h"

namespace poolkv::sim {

// Whether a value that no running holder has is awaited from that disk, or one that is short of
// copies, or a pin that is short of disks, could go only to owners that will not use their disks
// until they are restarted.
bool needs_its_disk_mended(const Cluster& cluster, OwnerProcess& owner);
// Restarts it, with --fresh only if the disk is not the one that it had.
void mend_disk(Cluster& cluster, OwnerProcess& owner);
std::set<std::string> owners_that_lack_disks(const Cluster& cluster);

}  // namespace poolkv::sim
