#pragma once

#include "protocol/control.h"

namespace poolkv::owner {

// What a run leaves to the next on its host, so that this is a witness too, though it may have
// neither a kept pool nor a disk. An old record is still true, and only says less.
struct WitnessRecord {
  protocol::FleetId fleet{};
  std::vector<ObservedCommit> observed_commits;  // By group.
};

}  // namespace poolkv::owner
