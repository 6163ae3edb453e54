#pragma once

#include "base/random.h"
#include "owner/core/alarms.h"
#include "owner/core/environment.h"
#include "owner/core/local_state.h"
#include "owner/core/namespace_reads.h"
#include "owner/core/namespace_table.h"
#include "owner/core/read/direct_counts.h"

namespace poolkv::owner {

// What the parts of the owner's core share.
struct Context : LocalState, Environment {
  Random random;
  Alarms alarms;
  protocol::OwnerReport counters;
  DirectCounts direct_counts;
  NamespaceTable namespaces;
  NamespaceReads namespace_reads;
};

}  // namespace poolkv::owner
