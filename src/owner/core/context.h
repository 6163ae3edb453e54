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
  absl::btree_map<WorkerId, Format> worker_formats;

  Format format_of(WorkerId worker) const {
    const auto found = worker_formats.find(worker);
    return found != worker_formats.end() ? found->second : kNewestFormat;
  }
  // Whether new values have a second CRC that this worker knows nothing of.
  bool lacks_second_crc(WorkerId worker) const {
    return format >= Format::k12 && format_of(worker) < Format::k12;
  }
};

}  // namespace poolkv::owner
