#pragma once

#include <map>
#include <optional>

#include "consensus/replica_set.h"

namespace poolkv::consensus {

// How a disk leaves once another has succeeded it. It goes on voting until each of its groups can
// do without it.
class Retirement {
 public:
  Retirement(Context& context, const ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  void start(Time now) { last_called_ = now; }
  // It sees every message. True for those that are for it alone.
  bool take(MasterId from, const Message& message, Time now);
  void tick(Time now);
  void check_if_stranded(Time now);

  // This disk is retired, and has no more part to play.
  bool is_complete() const { return is_complete_; }
  // It votes in a shard, and has no replica of the root.
  bool is_stranded() const { return is_stranded_; }
  // Whether it has lately been told, as the root's leader, that this retired disk is stranded.
  bool seeks(MasterId disk, Time now) const;

 private:
  void check_if_done(Time now);
  void tell_the_retired();
  void hear_stranded(MasterId from, const Stranded& stranded, Time now);
  bool leads_root() const;

  Context& context_;
  const ReplicaSet& replicas_;
  Time last_called_;  // By a replica that has no floor.
  std::optional<Time> done_since_;
  bool is_complete_ = false;
  std::optional<Time> votes_without_root_since_;
  bool is_stranded_ = false;
  std::map<MasterId, Time> sought_until_;
};

}  // namespace poolkv::consensus
