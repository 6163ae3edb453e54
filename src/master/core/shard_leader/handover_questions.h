#pragma once

#include "master/core/membership/fleet_state.h"
#include "master/core/shard_leader/serving_leases.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// The leader's part in a Handover. It goes round the table, and asks each holder whose place waits
// whether it has synced. Owners keep no state for that, so a restart or a new epoch loses nothing.
// However many values move at once, only so many questions go out in a second.
class HandoverQuestions {
 public:
  HandoverQuestions(const ShardState& state, const FleetState& fleet, ServingLeases& leases)
      : state_(state), fleet_(fleet), leases_(leases) {}

  // Whether the holder that it replaces should stay as a former one.
  bool keeps_former(const protocol::Adopt& adopt) const;
  bool is_news(const protocol::RowReport& report) const;
  // Tells an owner that it is no holder of the value, and whether it must keep its row.
  void dismiss(Incarnation owner, const Digest& key, WriteId value);
  void step(Time now);
  // Of each former holder's copies, those that no drain should wait for, as of the last lap. Each
  // is kept for a pin's holder without a disk, and is no last copy.
  const ByOwner<uint64_t>& dispensable_copies() const { return dispensable_; }

 private:
  bool waits_in_vain(const protocol::Record& record, Incarnation holder) const;
  void count_dispensable(const protocol::Record& record, const Handover& handover);
  void ask(const protocol::Record& record, const Handover& handover);

  const ShardState& state_;
  const FleetState& fleet_;
  ServingLeases& leases_;
  Digest next_;  // Where this lap goes on.
  uint64_t laps_ = 0;
  ByOwner<uint64_t> dispensable_;
  ByOwner<uint64_t> dispensable_in_lap_;
  Time rests_until_;
};

}  // namespace poolkv::master
