#pragma once

#include "owner/core/integrity/audit_plan.h"
#include "owner/core/metadata/lookups.h"

namespace poolkv::owner {

// Sees to it that a copy without a grant gets one, or is ended.
class Revalidator {
 public:
  Revalidator(Context& context, MasterLinks& links, Copies& copies, Lookups& lookups);

  // For all of a shard's copies, after each new epoch.
  AuditPlan& plan() { return plan_; }

  // If the copy still has the role `former`, no record names it. It stays as a cache.
  void keep_as_cache(Copy& copy, Role former);

  // Looks it up. False if there was no need, or no way until its shard can be asked again.
  bool audit(const Copy& copy);

 private:
  std::vector<AuditPlan::Item> list(GroupId shard) const;
  void grant_again(GroupId shard, WriteId value);
  bool look_up(GroupId shard, WriteId value);
  bool ask(const protocol::Value& value, bool was_committed);

  Context& context_;
  MasterLinks& links_;
  Copies& copies_;
  Lookups& lookups_;
  AuditPlan plan_;
};

}  // namespace poolkv::owner
