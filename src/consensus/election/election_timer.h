#pragma once

#include "consensus/context.h"

namespace poolkv::consensus {

// When a follower may vote, and when it campaigns. Raft's own timers are not used: they count
// ticks, which a stopped process misses, and draw on randomness that no seed replays.
class ElectionTimer {
 public:
  // An earlier run may have made a promise just before `now`.
  ElectionTimer(Context& context, GroupId group, Time now);

  void on_beat(MasterId leader, Time now);
  void on_new_term(Time now);
  // This replica led until now, and holds no lease any more.
  void on_deposed(Time now);
  bool is_bound(Time now) const;
  bool is_leaderless(Time now) const;

  // An election may be under way, and should be given time.
  void defer(Time now);
  // True once for each attempt.
  bool should_campaign(const Membership& members, Time now);
  bool has_campaigned() const { return attempts_ > 0; }  // Since it last had a leader.

 private:
  void promise(MasterId leader, Time now);
  Duration patience() const;
  int rank(const Membership& members) const;

  Context& context_;
  GroupId group_;
  MasterId last_leader_{};
  Time bound_until_;
  Time last_had_leader_;
  Time first_campaign_;  // Of the voter whose turn is first.
  int terms_in_vain_ = 0;
  int attempts_ = 0;
};

}  // namespace poolkv::consensus
