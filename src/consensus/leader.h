#pragma once

#include <map>

#include "consensus/context.h"
#include "consensus/election/lagging_replicas.h"
#include "consensus/raft/raft.h"
#include "consensus/replica_state.h"
#include "consensus/snapshot/snapshot_stream.h"

namespace poolkv::consensus {

// What a replica does for one term as leader, besides raft: it keeps a lease, admits those that
// rejoin, sends snapshots, moves the group toward its placement, and hands over.
class Leader {
 public:
  Leader(Context& context, GroupId group, StateMachine& machine, ReplicaState& state, Raft& raft,
         const LaggingReplicas& lagging_replicas, Time now);

  Term term() const { return term_; }
  Time sure_until() const;
  bool is_handing_over() const { return phase_ == Phase::kHandingOver; }
  bool has_transfer_target(Time now) const;
  // These two allow for the voters from before a change, until a majority's disks know of it.
  std::vector<MasterId> possible_voters() const;
  std::vector<MasterId> sound_voters(Time now) const;
  [[nodiscard]] bool propose(ByteSpan entry);

  // The first log index that some follower within reach has yet to apply.
  LogIndex first_needed(Time now) const;

  void on_promise(MasterId from, const Promise& promise, Time now);
  void on_query(MasterId from, const Query& query);
  void on_chunk_taken(MasterId from, const ChunkTaken& taken, Time now);
  void on_snapshot_needed(MasterId follower) { followers_[follower].needs_snapshot = true; }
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

  struct Follower {
    Time promised;     // When the latest beat that it answered was sent.
    Time heard;        // When that or any later answer came.
    Time could_write;  // When the latest beat that it answered with a working disk was sent.
    bool keeps_up = false;
    bool is_backed = false;
    Time sound_until;
    std::optional<Time> would_lead_since;
    bool is_steady = false;
    bool gets_its_cores = false;
    bool failed_as_transfer_target = false;
    uint32_t reach = 0;
    std::optional<Time> lacked_reach_at;  // Last.
    LogIndex needs_from{};
    std::vector<MasterId> lagging_replicas;
    std::optional<Time> reaches_missed_lagging_replica_since;

    std::optional<LifeId> rejoining;
    LogIndex marker_after{};  // Any later entry was made after it asked.

    bool needs_snapshot = false;
    std::unique_ptr<SnapshotSender> sender;
    std::optional<Time> snapshot_sent;
  };

  // The latest time that a quorum has reached, this replica being at `own`.
  Time quorum_time(Time Follower::*which, Time own);
  void renew_lease();
  void seal_changes();
  bool is_at_rest() const;
  void admit_if_marked(MasterId master, const Follower& follower);
  void send_snapshot(MasterId master, Follower& follower, Time now);
  void move_toward_placement(Time now);
  bool is_blocked(Time now);
  std::optional<MasterId> choose_target_if_blocked(Time now) const;
  void compare_reach(Time now);
  bool is_unreached(Time now) const;
  bool must_go(Time now) const;
  bool is_worse_than_most(Time now) const;
  // Whether a member other than `but` is among `lagging_replicas`, and not among `others`.
  bool has_lagging_replica_beyond(const std::vector<MasterId>& lagging_replicas,
                                  const std::vector<MasterId>& others, MasterId but) const;
  bool would_abandon_lagging_replica(MasterId transfer_target, Time now) const;
  std::optional<MasterId> choose_temporary_target(Time now) const;
  std::optional<MasterId> choose_successor(Time now) const;
  std::optional<MasterId> choose_last_resort(const std::vector<MasterId>& able, Time now) const;
  bool could_commit(MasterId master, Time now) const;
  bool would_lead(MasterId master, Duration proven_for, Time now) const;
  // And callers have reached it for as long.
  bool could_lead(MasterId master, Duration proven_for, Time now) const;
  void note_relief(Time now);
  void hand_over(MasterId successor, Time now);

  Context& context_;
  const GroupId group_;
  StateMachine& machine_;
  ReplicaState& state_;
  Raft& raft_;
  const LaggingReplicas& lagging_replicas_;
  const Term term_;
  Phase phase_ = Phase::kElected;
  std::map<MasterId, Follower> followers_;
  const Time elected_;
  Time lease_end_;
  Time give_up_at_;
  std::optional<MasterId> transfer_target_;
  std::optional<RaftMessage> take_over_;
  std::optional<Time> poor_reach_since_;
  Time could_write_;   // When its own disk last worked,
  Time could_commit_;  // and those of a quorum that it is in touch with.
  Time last_beat_;
  LogIndex applied_at_last_beat_;
  std::vector<MasterId> voters_;
  std::vector<MasterId> former_voters_;  // The same, once an entry after `seal_after_` is applied.
  LogIndex seal_after_{};
};

}  // namespace poolkv::consensus
