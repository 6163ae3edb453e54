#pragma once

#include <optional>
#include <vector>

#include "consensus/leadership/reach.h"
#include "consensus/messages.h"

namespace poolkv::consensus {

// Keeps the time from which something has been true without a break.
inline void keep_since(std::optional<Time>& since, bool is_true, Time now) {
  since = is_true ? std::optional(since.value_or(now)) : std::nullopt;
}

// What a follower's answers say of how well it would lead.
struct Candidacy {
  // Any answer, even one that promises nothing.
  void on_answer(const Promise& answer) {
    is_steady = answer.is_steady;
    gets_its_cores = answer.gets_its_cores;
    failed_as_transfer_target = answer.failed_as_transfer_target;
  }

  // Its last promise ran out before the next, so nothing is known of the time between.
  void on_gap() {
    would_lead_since.reset();
    reaches_missed_replica_since.reset();
  }

  void on_promise(const Promise& promise, bool reaches_missed_replica, Time now) {
    is_backed = promise.is_backed;
    reach = promise.reach;
    lagging_replicas = promise.lagging_replicas;
    keep_since(would_lead_since, promise.keeps_up && promise.would_lead && is_backed, now);
    keep_since(reaches_missed_replica_since, reaches_missed_replica, now);
  }

  bool is_steady = false;
  bool gets_its_cores = false;
  bool failed_as_transfer_target = false;
  bool is_backed = false;
  std::optional<Time> would_lead_since;
  uint32_t reach = 0;
  ShortReach short_reach;
  std::optional<Time> lacked_reach_at;  // Last.
  std::optional<Time> trailed_at;       // When a promise of it last came long after the quorum's.
  std::vector<MasterId> lagging_replicas;
  // It is in touch with a lagging replica, and the leader is not.
  std::optional<Time> reaches_missed_replica_since;
};

}  // namespace poolkv::consensus
