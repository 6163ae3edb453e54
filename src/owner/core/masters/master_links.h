#pragma once

#include <functional>
#include <set>

#include "owner/core/local_state.h"
#include "owner/core/masters/fleet_selector.h"
#include "owner/core/masters/hedge_policy.h"
#include "owner/core/masters/master_runs.h"
#include "owner/core/masters/master_traffic.h"
#include "owner/core/masters/suspect_disks.h"
#include "protocol/control.h"
#include "protocol/outbox.h"

namespace poolkv::owner {

// Who leads each group, and this owner's serving lease on each shard.
class MasterLinks {
 public:
  using Request = decltype(protocol::ShardRequest::body);

  struct Hooks {
    std::function<void(LinkId, ByteSpan batch)> transmit;
    // Workers must see this before anything more is transmitted.
    std::function<void(GroupId, Epoch, Time deadline)> show_lease;
    // What was asked of the shard will not be answered. May come twice in a row.
    std::function<void(GroupId)> cut_off;
    // The shard can be asked again.
    std::function<void(GroupId)> serving;
    // It comes before anything is done on the strength of that observed commit.
    std::function<void(GroupId, const ObservedCommit&)> sighted = [](GroupId,
                                                                     const ObservedCommit&) {};
  };

  // For whoever else serves under these leases. It hears before anything more is transmitted.
  class LeaseObserver {
   public:
    virtual ~LeaseObserver() = default;

    // With a later term, the last epoch's lease stands for as long as renewals say that it is kept.
    virtual void on_new_epoch(GroupId shard, bool has_later_term) = 0;
    virtual void on_renewed(GroupId shard, Time deadline, LogIndex roster) = 0;
    virtual bool keeps_earlier_lease(GroupId shard) const = 0;
    virtual bool declines_table(GroupId shard) const = 0;
  };

  MasterLinks(const LocalState& state, FleetSelector fleet_selector, Hooks hooks)
      : state_(state), hooks_(std::move(hooks)), fleet_selector_(std::move(fleet_selector)) {}

  void set_observer(LeaseObserver& observer) { observer_ = &observer; }

  // Before the first check-in: what the predecessors have seen of each group.
  void remember(std::span<const ObservedCommit> observed_commits);
  std::vector<ObservedCommit> observed_commits() const;
  // For the next run. Empty until this one has found a root: the last run's stands so long.
  std::optional<WitnessRecord> witness_record() const;

  void on_link_up(LinkId link, DialledMaster master, Format format);
  Format format_of(LinkId link) const { return outbox_.format_of(link); }
  void on_link_down(LinkId link);
  FleetSelector& fleet_selector() { return fleet_selector_; }
  const FleetSelector& fleet_selector() const { return fleet_selector_; }
  const MasterRuns& runs() const { return runs_; }
  HedgePolicy& hedge_policy() { return hedge_policy_; }
  void on_check_in_reply(LinkId link, const protocol::CheckInReply& check_in_reply);
  // As told by masters that lack a change of members which this owner has seen. Those may only have
  // yet to learn that it was committed, from a newcomer whose roll call waits for this owner.
  std::vector<protocol::MasterInfo> doubted_masters() const;
  void on_leading(LinkId link, const protocol::Leading& leading);
  // False if the reply is from an older epoch, and so void.
  bool is_current(LinkId link, const protocol::ShardReply& reply) const;
  void on_renewed(GroupId shard, const protocol::Renewed& renewed);
  // The group's leader has committed that much.
  void witness(GroupId id, TermSpan term_span);
  // The group has had a leader in that term, so this owner will heed none in a lower one.
  void witness(GroupId id, Term term);
  void on_lapsed(GroupId shard);
  void on_lineup(GroupId shard, const protocol::Lineup& lineup) {
    groups_[raw(shard)].lineup = lineup;
  }
  // After a handover, workers go on under the last leader's lease while the saved copies get grants
  // from the new one, which settles nothing meanwhile. Call this once they have them.
  void leave_earlier_lease(GroupId shard);
  // Call it once the value is unpublished.
  void confirm_revocation(GroupId shard);
  void confirm_now(GroupId shard);

  Term term(GroupId shard) const { return group(shard).term; }
  ChangeId change_id(GroupId shard) const { return group(shard).seen.change_id; }
  Epoch epoch(GroupId shard) const { return group(shard).epoch; }
  LogIndex roster(GroupId shard) const { return group(shard).roster; }  // As of its lease.
  LogIndex clears_hold_through(GroupId shard) const { return group(shard).clears_hold_through; }
  // The latest that a leader has told, in any epoch.
  const protocol::Lineup& lineup(GroupId shard) const { return group(shard).lineup; }
  Percent admitted_saves(GroupId shard) const { return group(shard).admitted_saves; }
  // In this epoch, and as workers see it.
  bool has_lease(GroupId shard, Time now) const {
    return now < group(shard).deadline && !group(shard).earlier_deadline;
  }
  // A fence holds only once every lease has run out, so the lease of any epoch shows this.
  bool cannot_be_fenced(GroupId shard) const { return state_.now < group(shard).unfenced_until; }
  // When its lease or its epoch last ended, or else when the lease will.
  Time served_until(GroupId shard) const {
    return std::max(group(shard).deadline, group(shard).cut_off_at);
  }
  bool has_root() const { return group(kRootGroup).link != LinkId{}; }
  std::vector<GroupId> unleased_shards(Time now) const;
  bool has_every_lease(Time now) const { return unleased_shards(now).empty(); }
  // How many shards have had some value short of copies ever since this owner joined.
  size_t shards_never_whole() const;
  void forget_wholeness(GroupId shard) { groups_[raw(shard)].has_been_whole = false; }
  bool is_every_value_readable() const;
  // Whether some epoch has ended between a revocation and the next renewal. A revocation tells of
  // no commit, so this owner could not convict masters that have forgotten it.
  bool has_unwitnessed_end() const { return has_unwitnessed_end_; }
  bool can_ask(GroupId shard) const;
  // The link to the shard's leader if it can be asked, and otherwise zero.
  LinkId leader(GroupId shard) const { return can_ask(shard) ? group(shard).link : LinkId{}; }
  // The same with or without a lease. Zero only if that link is down, or no leader is known.
  LinkId last_leader(GroupId shard) const { return group(shard).link; }
  // Whether the leader can be asked, and has kept no lookup waiting for long.
  bool is_prompt(GroupId shard) const;
  // Whether no shard is prompt, though one was so lately that an election may be under way.
  bool are_all_failing_over() const;
  // Whether too few masters for any shard's quorum have answered for two seconds. Calls whose
  // callers can recompute then give up at once, unless the shard's leader can be asked.
  bool lacks_quorum() const;
  bool lacks_quorum(GroupId shard) const { return !can_ask(shard) && lacks_quorum(); }
  // Since when the shard has had no leader that answers. Empty if it has one.
  std::optional<Time> leaderless_since(GroupId shard) const;
  std::vector<LinkId> all() const;
  const MasterTraffic& traffic() const { return traffic_; }

  void send(GroupId shard, const Request& request);
  // For what no read waits for. To a crowded master it rides with the next lookup, if one comes.
  void send_soon(GroupId shard, const Request& request);
  void send_lazily(GroupId shard, const Request& request);
  void send_to(LinkId link, const protocol::ToMaster& message) { outbox_.send(link, message); }
  void send_to(LinkId link, protocol::ProbeChain probe);
  void send_to_root(const protocol::ToMaster& message);

  // Tells every master which fleet this owner is of, and asks the same of it.
  void check_in();
  // Meanwhile no master counts this owner as present, or serves it.
  void hold_check_ins(bool holds);
  bool holds_check_ins() const { return holds_check_ins_; }
  // Ends every lease, and forgets every leader.
  void give_up_leases();
  // The same for good, and so that the leaders need not wait for those leases to run out.
  void resign();
  // Renews every lease if `all`, and otherwise those that their epochs have yet to get. A leader
  // may drop those renewals. Any other is only late, and to repeat it would make it later.
  void renew(bool all);
  void renew_lease(GroupId shard);
  // Returns when to call it again, if it has held something back.
  Time flush();

 private:
  struct Group {
    Term term{};
    ObservedCommit seen;
    LinkId link{};
    Epoch epoch{};
    Time deadline;
    std::optional<Time> earlier_deadline;  // While workers are still shown the last epoch's lease.
    Time unfenced_until;
    LogIndex roster{};
    LogIndex clears_hold_through{};
    protocol::Lineup lineup;
    Time cut_off_at;
    Percent admitted_saves = kAll;
    uint64_t revocations = 0;  // In this epoch.
    bool owes_confirmation = false;
    bool has_revoked_since_renewal = false;
    bool has_been_whole = false;
    bool is_readable = false;
    bool is_crowded = false;
    bool has_failed_over = false;  // To this leader.
  };

  const Group& group(GroupId id) const;
  bool accepts(GroupId id, const MembershipHistory& membership_history) const;
  void judge_disk(LinkId link, const protocol::CheckInReply& check_in_reply);
  void ask_who_leads();
  void check_in(LinkId link);
  void note_leaders();
  bool hears_too_few(Duration lately) const;
  void count(GroupId shard, const Request& request);
  Time next_frames();
  void start_epoch(GroupId shard, bool has_later_term = false, bool keeps_lease = false);

  const LocalState& state_;
  Hooks hooks_;
  LeaseObserver* observer_ = nullptr;
  protocol::Outbox<protocol::ToMaster> outbox_;
  MasterTraffic traffic_;
  Time last_frames_;
  std::set<LinkId> links_;
  // Their next frames call for an answer, which may be held back for so long.
  std::map<LinkId, Duration> asking_;
  std::set<LinkId> told_observed_commits_;
  std::map<LinkId, std::vector<protocol::MasterInfo>> doubted_masters_;
  HedgePolicy hedge_policy_;
  FleetSelector fleet_selector_;
  SuspectDisks suspect_disks_;
  MasterRuns runs_;
  bool holds_check_ins_ = false;
  bool has_unwitnessed_end_ = false;
  // In a row. They are counted and not timed, so that an owner that was paused asks first.
  int renewals_without_quorum_ = 0;
  std::vector<Group> groups_;
  std::vector<GroupId> owing_;
};

}  // namespace poolkv::owner
