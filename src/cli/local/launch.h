#pragma once

#include "cli/local/plan.h"

namespace poolkv::local {

// Starts a new cluster, and returns once a put has succeeded through every owner. A stopped one in
// the same folder is replaced: its values went with its owners. After an error nothing runs.
Result<Cluster> launch(LaunchOptions options);

// Until the status has no problem. An error if a node that the caller has started ends.
Result<> await_health(const Cluster& cluster, Time deadline);

// Kills every node at once, also those that somebody has restarted, and then the keepers. The files
// stay.
Result<> stop(const Cluster& cluster);

}  // namespace poolkv::local
