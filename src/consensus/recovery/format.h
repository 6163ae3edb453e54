#pragma once

#include "consensus/storage/disk.h"

namespace poolkv::consensus {

// Founds a group on the empty disk of one of its members. Each must be given the same arguments.
// `first_entry`, unless empty, is applied like a committed proposal.
void bootstrap_group(Disk& disk, GroupId group, const GroupPlacement& placement,
                     ByteSpan first_entry);

}  // namespace poolkv::consensus
