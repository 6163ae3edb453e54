#pragma once

#include <map>

#include "master/core/shard_leader/serving_leases.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// Tells each heir what the records still give its predecessors: see protocol::Owed. It is a sum of
// counts that the state keeps anyway, so nothing is committed for it.
class OwedToHeirs {
 public:
  OwedToHeirs(const ShardState& state, ServingLeases& leases) : state_(state), leases_(leases) {}

  // Before the epoch's first renewal is answered.
  void on_new_epoch(Incarnation owner);
  // Before anything else is said of that command. An heir hears at once of a copy that it is owed
  // anew, since it would give its disk up, and of a pin's room, which a writer may want next.
  void on_applied(const Effect& effect);
  // For every other change.
  void step() { tell(std::nullopt); }

 private:
  void tell(std::optional<Incarnation> only);

  const ShardState& state_;
  ServingLeases& leases_;
  std::map<Incarnation, protocol::Owed> told_;
};

}  // namespace poolkv::master
