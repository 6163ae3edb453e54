// What `poolkv up` makes in its folder, and how it leaves alone what it did not make.
#pragma once

#include "base/system.h"
#include "cli/local/cluster.h"

namespace poolkv::local {

// Makes it if need be, and gives a lock that keeps any other `poolkv up` out.
Result<Fd> prepare_folder(const std::string& dir);

// Deletes the masters' files and the credentials of an earlier cluster that has stopped. It changes
// nothing if that one's owners' disks are there, or anything else is in the way.
Result<> make_room_for(const Cluster& cluster);

// Writes cluster.json and the credentials, unless something is in the way.
Result<> furnish_folder(const Cluster& cluster);

void remove_disks(const Cluster& cluster);  // The owners'.
void remove_sockets(const Cluster& cluster);

}  // namespace poolkv::local
