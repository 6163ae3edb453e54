#pragma once

#include "consensus/context.h"
#include "consensus/follower.h"
#include "consensus/leadership/transfer.h"
#include "consensus/membership/member_changes.h"
#include "consensus/raft/raft.h"
#include "consensus/replica_state.h"

namespace poolkv::consensus {

// What a replica does for one term as leader, besides raft: it keeps a lease, and keeps its
// followers up to date. leadership/ says when it hands over, and membership/ changes the members.
class Leader {
 public:
  Leader(Context& context, GroupId group, StateMachine& machine, ReplicaState& state, Raft& raft,
         const LaggingReplicas& lagging_replicas, Time now);

  Term term() const { return term_; }
  Time sure_until() const;
  bool is_handing_over() const { return phase_ == Phase::kHandingOver; }
  bool has_transfer_target(Time now) const;
  const MemberChanges& member_changes() const { return member_changes_; }
  [[nodiscard]] bool propose(ByteSpan entry);

  // The first log index that some follower within reach has yet to apply.
  LogIndex first_needed(Time now) const;

  void on_promise(MasterId from, const Promise& promise, Time now);
  void on_query(MasterId from, const Query& query);
  void on_chunk_taken(MasterId from, const ChunkTaken& taken, Time now);
  void on_snapshot_needed(MasterId follower) { followers_[follower].catch_up.want(); }
  // Raft says that only once, and without it the group would go to whoever campaigns first.
  void on_told_to_take_over(const RaftMessage& message) { take_over_ = message; }
  // The follower may have lost anything.
  void forget(MasterId follower);
  void on_applied(Time now);

  void beat(Time now);
  void tick(Time now);
  // Tells the state machine, if it was told to lead.
  void stop_serving();

 private:
  enum class Phase { kElected, kServing, kHandingOver };

  // The latest time that a quorum has reached, this replica being at `own`.
  Time quorum_time(Time Follower::*which, Time own);
  void renew_lease();
  bool is_at_rest() const;
  void send_snapshot(MasterId master, Follower& follower, Time now);
  Situation situation(Time now) const;
  bool is_blocked(Time now);
  bool is_late(Time now);
  void compare_reach(Time now);
  void hand_over(const Transfer& transfer, Time now);

  Context& context_;
  const GroupId group_;
  StateMachine& machine_;
  ReplicaState& state_;
  Raft& raft_;
  const LaggingReplicas& lagging_replicas_;
  const Term term_;
  Phase phase_ = Phase::kElected;
  Followers followers_;
  MemberChanges member_changes_;
  const Time elected_;
  Time lease_end_;
  Time give_up_at_;
  std::optional<MasterId> transfer_target_;
  std::optional<RaftMessage> take_over_;
  std::optional<Time> poor_reach_since_;
  ShortReach short_reach_;
  std::optional<Time> late_since_;
  Time could_write_;   // When its own disk last worked,
  Time could_commit_;  // and those of a quorum that it is in touch with.
  Time last_beat_;
  LogIndex applied_at_last_beat_;
};

}  // namespace poolkv::consensus
