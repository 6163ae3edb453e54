#pragma once

#include <deque>
#include <functional>
#include <set>

#include "master/core/master.h"
#include "newest_format.h"
#include "owner/core/owner.h"
#include "unit/cores/memory_drive.h"

namespace poolkv {

// The least working fleet around the real cores: one master whose proposals commit at once, and
// two owners or more, with one value saved. It has no Raft, so that it starts fast enough to be
// made anew for each input.
class Rig : private master::Host, private consensus::Groups, private consensus::Recovery {
 public:
  static constexpr size_t kOwners = 2;
  static constexpr uint64_t kPoolBytes = 4 * kMiB;
  static constexpr Time kStart{1s};
  static constexpr Duration kTransferLease = 400ms;  // Shorter than a loan would be.

  static protocol::RunSecret secret_of(size_t host) { return {host + 1, 7}; }

  // Who may still use a kept pool.
  struct Remnants {
    std::vector<WorkerId> workers;
    Time hits_end;
    Time transfers_end;
  };

  // It returns once it has served a first value. Its shards have been led for `age` at the start.
  explicit Rig(size_t owners = kOwners, Duration age = 2s, bool has_keepers = false,
               uint64_t disk_bytes = 0, size_t drives = 1);
  ~Rig() override;

  Time now() const { return now_; }
  size_t host_of(Incarnation owner) const;
  uint32_t reach() const { return reach_; }
  master::Master& master() { return master_; }
  consensus::Groups& groups() { return *this; }
  master::Frontend& frontend() { return master_.frontend(0); }
  consensus::StateMachine& machine(GroupId group) { return *machines_.at(raw(group)); }
  owner::Owner& owner(size_t host);  // Its first run's link to the master is LinkId{host + 1}.
  LinkId link_of(size_t host) const;
  transfer::Transport& transport(size_t host);
  MemoryDrive& drive(size_t host, size_t place = 0) { return drives_.at(host).at(place); }
  // Their number and their order may change just before a restart.
  std::deque<MemoryDrive>& drives(size_t host) { return drives_.at(host); }
  std::vector<SlotId>& hits(size_t host);  // What its workers' lease tables report next.
  std::set<SlotId>& leases(size_t host);   // What they say that the workers hold.

  void pass(Duration span);  // Delivers everything, and lets the time go by.
  void end_mirrors();        // From then on every read asks its leader.
  void set_sure(bool is_sure) { set_sure_until(is_sure ? Time::max() : Time{}); }
  void set_sure_until(Time end) { sure_until_ = end; }  // Of the leaders' leases.
  void set_full(bool is_full) { is_full_ = is_full; }   // Whether consensus takes no proposals.
  void set_stalled(std::optional<GroupId> group) { stalled_ = group; }  // Likewise, for one group.
  void set_heartbeats_lost(bool are_lost) { loses_heartbeats_ = are_lost; }
  void set_adopts_lost(bool are_lost) { loses_adopts_ = are_lost; }
  void set_notes_lost(bool are_lost) { loses_notes_ = are_lost; }          // Between owners.
  void set_in_doubt(bool is_in_doubt) { is_in_doubt_ = is_in_doubt; }      // The root's log.
  void set_believing(bool is_believing) { is_believing_ = is_believing; }  // Any relayed roster.
  void set_clock_lag(Duration lag) {
    clock_lag_ = lag;
  }                                                 // Of the time that entries are applied with.
  void set_latency(size_t host, Duration latency);  // Of what the master sends it.
  void set_backlog(size_t host, Duration backlog);  // As its transport measures it.
  bool is_replaced(size_t host) const;              // Whether that owner wants to start afresh.
  void fail_checks(size_t host, size_t count);      // Its next checksums do not match.
  void change_old_values(size_t host);              // So that their first CRC stays.
  void fail_next_pull(std::optional<transfer::PullResult> result) { next_failure_ = result; }
  void hold_next_pull() { holds_next_pull_ = true; }  // It is for the test to end.
  void hold_checks(bool holds);                       // Meanwhile no check of a pool ends.
  void end(size_t host);                              // It is heard no more.
  void restart(size_t host);                          // As a new incarnation, with an empty pool.
  // With keepers only: as an heir, and the table as one would find it now.
  void restart(size_t host, const Remnants& remnants);
  void lose_pool(size_t host);  // Restarts it, as after a boot.
  std::vector<owner::CopyTable::Entry> rows(size_t host) const;
  uint64_t pulls() const { return pulls_.size(); }
  uint64_t serves() const { return serves_; }  // The asks that were not declined.
  const std::vector<transfer::Pull>& pull_log() const { return pulls_; }
  void ask(size_t host, const transfer::Route& route);
  // A link stays lent, and its holder keeps the pieces, until the core takes it back.
  const std::vector<protocol::Loan>& loans() const { return loans_; }
  const transfer::Route& last_direct_ask() const { return last_direct_ask_; }
  size_t links_lent(size_t host) const;
  size_t pieces_kept_for_workers() const;
  void make_spare_links_like(transfer::SpareLink link) { spare_link_ = std::move(link); }
  void set_spare_links(size_t count) { spare_links_ = count; }  // Of each owner.
  uint64_t fences(size_t host) const;                           // As its workers see them.
  Duration save_wait(size_t host) const;                        // Likewise.
  bool suspends_hits(size_t host, protocol::NamespaceId id) const;
  // From a worker on the first owner. The reply is the latest since the latest request.
  void request(const protocol::WorkerRequest& request);
  const std::optional<protocol::WorkerReply>& reply() const;
  // From a worker on any owner. It lets time pass until the reply comes, for ten seconds at most.
  std::optional<protocol::WorkerReply> call(size_t host, const protocol::WorkerRequest& request);
  // On the first owner. Returns what would commit the slot.
  std::optional<protocol::Commit> reserve(const Digest& key, uint32_t size = 4);
  void commit(const protocol::Commit& request);
  void give(const protocol::Order& order);  // As an operator.
  // Likewise, with a link that stays up. The result is the latest that has come over it.
  void give_and_listen(const protocol::Order& order);
  const std::optional<protocol::OrderResult>& order_result() const { return order_result_; }
  void start_put(const Digest& key);
  bool put_and_get(const Digest& key = {1000, 1000});

 private:
  struct Node;

  static constexpr LinkId kListeningTool{101};

  void start(size_t host, const Remnants& remnants = {});
  void settle();
  std::vector<owner::Drive*> list_drives(size_t host);
  bool run_drives();

  void send(size_t link_thread, LinkId link, ByteSpan batch) override;
  void wake_writer(size_t writer) override {
    under_way_.emplace_back([=, this] {
      while (master_.write(writer, now_ - clock_lag_)) {
      }
    });
  }
  void wake_consensus_thread() override {
    under_way_.emplace_back([] {});
  }
  void wake_link_thread(size_t /*link_thread*/) override {}
  void set_masters(const std::vector<protocol::MasterInfo>& /*masters*/) override {}
  bool propose(GroupId group, ByteSpan entry) override;
  Time sure_until(GroupId /*group*/) const override { return sure_until_; }
  std::vector<MasterId> voters(GroupId /*group*/) const override;
  std::vector<MasterId> sound_voters(GroupId /*group*/, Time /*now*/) const override { return {}; }
  Format format() const override { return kNewestFormat; }
  void send_note(MasterId /*to*/, Bytes /*note*/) override {}
  void broadcast_note(Bytes /*note*/) override {}
  bool is_disk_stalled() const override { return false; }
  void place(GroupId /*group*/, const consensus::GroupPlacement& /*placement*/) override {}
  void set_reach(uint32_t callers, bool /*keeps_them_waiting*/) override { reach_ = callers; }
  MembershipHistory membership_history(GroupId /*group*/) const override { return {}; }
  bool believes(GroupId /*group*/, const MembershipHistory& /*membership_history*/,
                const CommitHistory& /*commit_history*/) const override {
    return is_believing_;
  }
  bool leads_by_failover(GroupId /*group*/) const override { return false; }
  bool is_in_step(GroupId /*group*/, Time /*now*/) const override { return true; }
  CommitHistory commit_history(GroupId /*group*/) const override { return {}; }
  void witness(GroupId /*group*/, std::vector<ObservedCommit> /*observed_commits*/) override {}
  bool bears_out(GroupId /*group*/, const ObservedCommit& /*observed_commit*/) const override {
    return true;
  }
  bool lacks(GroupId /*group*/, const ObservedCommit& /*observed_commit*/) const override {
    return false;
  }
  bool is_in_doubt(GroupId /*group*/) const override { return is_in_doubt_; }
  void retire(const std::vector<MasterId>& /*disks*/) override {}
  std::vector<MasterId> retired() const override { return {}; }
  std::optional<MasterId> successor_of(MasterId /*master*/) const override { return std::nullopt; }
  void take_attendance(const consensus::Attendance& /*attendance*/) override {}
  void excuse(consensus::RecoveryOrder /*recovery_order*/) override {}
  consensus::Stoppage stoppage(Time /*now*/) const override { return {}; }
  std::vector<consensus::ReplicaReport> replicas(Time /*now*/) const override { return {}; }
  bool caught_up() const override { return true; }
  consensus::Recovery& recovery() override { return *this; }

  Time now_ = kStart;
  Time sure_until_ = Time::max();
  bool is_full_ = false;
  std::optional<GroupId> stalled_;
  bool loses_heartbeats_ = false;
  bool loses_adopts_ = false;
  bool loses_notes_ = false;
  bool declines_tables_ = false;
  bool is_in_doubt_ = false;
  bool is_believing_ = true;
  Duration clock_lag_{};
  uint32_t reach_ = 0;
  bool holds_next_pull_ = false;
  bool holds_checks_ = false;
  std::vector<transfer::Pull> pulls_;
  uint64_t serves_ = 0;
  std::vector<protocol::Loan> loans_;
  transfer::Route last_direct_ask_;
  size_t spare_links_ = SIZE_MAX;
  transfer::SpareLink spare_link_{.lease = kTransferLease};
  std::optional<transfer::PullResult> next_failure_;
  std::optional<protocol::OrderResult> order_result_;
  std::deque<std::function<void()>> under_way_;
  master::Master master_;
  std::vector<consensus::StateMachine*> machines_;
  LogIndex last_index_{1};
  std::vector<Bytes> tables_;                    // Empty ones without keepers.
  std::vector<std::deque<MemoryDrive>> drives_;  // By host. None without disks.
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::unique_ptr<Node>> ended_;  // What is under way may still name them.
};

}  // namespace poolkv
