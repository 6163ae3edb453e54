// Who should lead a group. Its leader asks at every tick, and nothing here has any state.
#pragma once

#include "consensus/context.h"
#include "consensus/follower.h"
#include "consensus/leadership/lagging_replicas.h"

namespace poolkv::consensus {

// A group as its leader sees it now.
struct Situation {
  const Context& context;
  GroupId group{};
  const Membership& members;
  const Followers& followers;
  const LaggingReplicas& lagging_replicas;
  Time elected;
  std::optional<Time> poor_reach_since;
  bool lacks_a_few_callers = false;
  bool is_late = false;  // Promises go on coming, but too late for a lease.
  bool is_serving = false;
  bool is_blocked = false;  // It has its lease, but stalled disks keep it from committing.
  Time now;
};

struct Transfer {
  MasterId target{};
  std::string_view trouble;  // Why the leader cannot serve, if that is the reason.
};

// Empty if the leader should stay.
std::optional<Transfer> choose_transfer(const Situation& at, Random& random);

bool has_transfer_target(const Situation& at);
// Among the leader and those that would lead.
uint32_t best_reach(const Situation& at);
// What a quorum of those has at least.
uint32_t usual_reach(const Situation& at);
// Whether the leader is out of touch with any of these members.
bool misses_any(const Situation& at, const std::vector<MasterId>& lagging_replicas);

}  // namespace poolkv::consensus
