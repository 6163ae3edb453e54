#pragma once

#include "owner/core/read/lookups.h"

namespace poolkv::owner {

// What a shard said between two epochs is lost. So after each new epoch the auditor looks up every
// copy that has no grant in it, slowly enough that a failover brings no storm.
class Auditor {
 public:
  Auditor(Context& context, MasterLinks& links, Copies& copies, Lookups& lookups)
      : context_(context), links_(links), copies_(copies), lookups_(lookups) {}

  // A lap under way is finished first, or a shard that keeps failing would starve the others.
  void owe_lap() { is_lap_owed_ = true; }
  void step();

  // If the copy still has the role `former`, no record names it. It stays as a cache.
  void keep_as_cache(Copy& copy, Role former);

  // Gets the copy a grant, or ends it. False if there was no need, or no way until the next lap.
  bool audit(const Copy& copy);

 private:
  Context& context_;
  MasterLinks& links_;
  Copies& copies_;
  Lookups& lookups_;
  size_t slots_left_ = 0;
  bool is_lap_owed_ = false;
};

}  // namespace poolkv::owner
