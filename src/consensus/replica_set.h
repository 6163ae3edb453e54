#pragma once

#include <map>
#include <set>

#include "consensus/context.h"
#include "consensus/snapshot/checkpoints.h"

namespace poolkv::consensus {

// The replicas that one master has: it loads them, saves them, and remembers those that have left.
class ReplicaSet {
 public:
  ReplicaSet(Context& context, Disk& disk);
  // Calls nothing in the application, which may be gone already.
  ~ReplicaSet();

  // Opens a state machine for each replica on the disk. Returns the runs that the disk knows of.
  RunRecord load(Application& application, Time now);

  const Replicas& all() const { return replicas_; }
  Replica* find(GroupId group) const;
  Replica& open(GroupId group, Time now);
  void close(GroupId group);
  void dismiss(GroupId group, const LogSummary& farewell);
  // What was known of the group when its replica here was dismissed. A master with an old disk may
  // still count this one as a member, and must be told where the group went.
  LogSummary farewell_of(GroupId group) const;

  // Its replica may have something to do.
  void stir(GroupId group) { stirred_.insert(group); }
  void run_stirred(Time now);

  void save_if_due(Time now) { checkpoints_.tick(now); }
  uint64_t log_bytes() const { return checkpoints_.log_bytes(); }

 private:
  void load_snapshot(GroupId group, Time now);

  Context& context_;
  Disk& disk_;
  Application* application_ = nullptr;
  Replicas replicas_;
  std::set<GroupId> stirred_;
  Checkpoints checkpoints_;
  std::map<GroupId, LogSummary> farewells_;
};

}  // namespace poolkv::consensus
