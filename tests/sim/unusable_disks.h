#pragma once

#include "sim/cluster.h"

namespace poolkv::sim {

// A disk stays unusable until its owner is restarted, and no repair fills that owner's pool with
// what others have on their disks. So the operator restarts one, but only if a value that is short
// could go to no other kind of owner. False if there is none such.
bool mend_a_disk_that_repair_needs(Cluster& cluster);

}  // namespace poolkv::sim
