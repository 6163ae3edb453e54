#pragma once

#include <set>

#include "consensus/recovery/recovery.h"
#include "consensus/recovery/retirement.h"
#include "consensus/replica_set.h"

namespace poolkv::consensus {

// The part of recovery that spans a master's groups: which run of each disk counts, which histories
// are true, and which disks are retired. spec/recovery.md has the rules.
class NodeRecovery final : public Recovery {
 public:
  NodeRecovery(Context& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas), retirement_(context, replicas) {}

  void start(const RunRecord& table, Time now);
  void hear_of_runs(MasterId from, const FrameHeader& header, Time now);
  // It sees every message first. False if that is to go no further.
  bool hear(MasterId from, const Message& message, Time now);
  void heed_new_witnesses(Time now);
  void tick(Time now);

  // A later process runs on a copy of this disk. No replica is left here.
  bool is_superseded() const { return is_superseded_; }
  const Retirement& retirement() const { return retirement_; }
  // Whether an order to recover holds only once that disk has answered.
  bool must_hear(MasterId disk) const;

  MembershipHistory membership_history(GroupId group) const override;
  bool believes(GroupId group, const MembershipHistory& membership_history,
                const CommitHistory& commit_history) const override;
  CommitHistory commit_history(GroupId group) const override;
  void witness(GroupId group, std::vector<ObservedCommit> observed_commits) override;
  bool bears_out(GroupId group, const ObservedCommit& observed_commit) const override;
  bool lacks(GroupId group, const ObservedCommit& observed_commit) const override;
  bool is_in_doubt(GroupId group) const override;
  void retire(const std::vector<MasterId>& disks) override;
  std::vector<MasterId> retired() const override;
  std::optional<MasterId> successor_of(MasterId master) const override;
  void take_attendance(const Attendance& attendance) override {
    context_.roll_call.take(attendance);
  }
  void excuse(RecoveryOrder recovery_order) override;
  Stoppage stoppage(Time now) const override {
    return find_stoppage(context_, replicas_.all(), now);
  }

 private:
  void on_new_runs(const std::vector<Run>& runs, Time now);
  void check_own_run();
  bool hear_of_history(const Message& message);
  void tell_descents(MasterId to);

  Context& context_;
  ReplicaSet& replicas_;
  Retirement retirement_;
  std::set<uint64_t> outbid_;  // The nonces of those runs.
  bool is_superseded_ = false;
  bool has_new_witnesses_ = false;
  uint64_t ticks_ = 0;
};

}  // namespace poolkv::consensus
