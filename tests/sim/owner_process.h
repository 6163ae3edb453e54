#pragma once

#include "owner/core/owner.h"
#include "sim/cluster.h"
#include "sim/keeper.h"
#include "sim/owner_disk.h"

namespace poolkv::sim {

// An ask on a lent link, and what has come of it. As with sendfile, the bytes stay in the holder's
// pool until the worker reads them.
struct LentAsk {
  transfer::Route route;
  bool has_arrived = false;
  std::shared_ptr<MemoryPool> pool;  // Null unless it was served.
  Extent from;
  std::shared_ptr<const bool> is_leased;  // The holder has not let go of the bytes.
  Action on_done;                         // At the holder.
};

using LentSocket = std::vector<std::shared_ptr<LentAsk>>;

// The real owner core, with a simulated pool, transport and workers' socket.
class OwnerProcess : public Process, private owner::Host, private transfer::Transport {
 public:
  using Receive = std::function<void(const protocol::WorkerReply&)>;
  using Borrow = std::function<void(const protocol::Loan&, const protocol::LentLink&,
                                    const std::shared_ptr<LentSocket>&)>;

  OwnerProcess(Cluster& cluster, const std::string& name, std::string machine, uint64_t pool_bytes);

  const std::string& machine() const { return identity_.machine; }
  const std::string& zone() const { return *identity_.zone; }
  void set_zone(std::string zone) { identity_.zone = std::move(zone); }
  bool has_registered() const { return member_.incarnation != Incarnation{}; }
  // Zero unless it runs, registered in the history that the oracle knows.
  Incarnation incarnation() const {
    return member_.fleet == cluster_.oracle.fleet() && !is_astray() ? member_.incarnation
                                                                    : Incarnation{};
  }
  owner::Owner& core() { return *core_; }
  const std::shared_ptr<MemoryPool>& pool() const { return pool_; }

  uint64_t saved_bytes() const;  // In memory, on the disk, or both.
  // Whether the value's exact bytes are here.
  bool has(const protocol::Value& value) const;
  // Tells the oracle which of the key's values have a good copy here. It hears of later ones too.
  void show_good_copies(const Digest& key) const;

  // Each harms one of its whole copies, if it has any.
  void rot_a_copy();
  void lose_a_copy();
  bool has_rotten_copy() const;
  // Whether these are the bytes of a rotten copy that the core has reported.
  bool is_known_rot(ByteSpan bytes) const;
  // The keys of the copies that it has lost in this run.
  const std::set<Digest>& lost_keys() const { return lost_keys_; }

  void dial(MasterProcess& master);
  void break_link_to(const MasterProcess& master);

  Keeper& keeper() { return keeper_; }
  // As `--fresh` does: the next run has an empty pool and disk, and has seen nothing.
  void kill_with_pool();
  void lose_power();
  void lose_witness_record() { witness_record_ = {}; }
  // It ends by itself when its core says so, unless it would have to drain.
  void announce_restart();

  void add_drive(uint64_t bytes);
  OwnerDisk* disk() const { return disk_.get(); }  // Null if it has none.
  bool uses_its_disk() const;
  bool uses_every_drive() const { return disk_->in_use().size() == disk_->drives().size(); }
  bool awaits_order() const {
    return incarnation() != Incarnation{} && *core_->report(clock()).awaits_order;
  }

  // A worker's socket. It must have been attached in this run.
  void attach(WorkerId worker, Receive receive, Borrow borrow) {
    workers_[worker] = {std::move(receive), std::move(borrow)};
    keeper_.on_attached(worker);
  }
  void request(WorkerId worker, protocol::WorkerRequest request);
  void on_worker_died(WorkerId worker);
  // One that was attached to an earlier run. If it lives on, so do its views.
  void on_former_worker_gone(WorkerId worker, bool has_died);
  bool has_lent_links() const { return !lent_links_.empty(); }

 private:
  struct Asked {
    OwnerProcess* receiver = nullptr;
    uint64_t receiver_run = 0;
    transfer::PullId pull{};
    std::shared_ptr<LentAsk> lent;  // In place of a pull.
  };

  struct Attached {
    Receive receive;
    Borrow borrow;
  };

  struct LentLink {
    OwnerProcess* source = nullptr;
    std::shared_ptr<LentSocket> socket;
  };

  void on_start() override;
  void on_kill() override;
  Time poll() override {
    if (witness_writes_.due(clock())) {
      witness_record_ = core_->links().witness_record().value_or(witness_record_);
    }
    core_->poll_reads(clock());
    return core_->poll(clock());
  }
  bool is_intact(const owner::Copy& copy) const;
  const owner::Copy* choose_victim();
  void restart_soon();
  void stop_when_allowed();
  owner::Environment take_pool();

  void send_to_master(LinkId link, ByteSpan batch) override;
  void set_masters(const std::vector<protocol::MasterInfo>& /*masters*/) override {}
  void reply(WorkerId worker, const protocol::WorkerReply& reply) override;
  bool lend_links(WorkerId worker, const protocol::Lent& lent) override;
  void start_move(const owner::Move& move) override;
  void slide(Extent from, Extent to) override;
  void start_checks(const std::vector<Extent>& extents) override;
  void on_bad_copy(const protocol::Value& value, owner::BadCopy what) override;
  void on_registered(Incarnation incarnation, const protocol::Settings& settings) override;
  void on_refused(std::string_view reason) override;
  void on_fenced() override;
  void on_fleet_replaced(const protocol::CheckInReply& successor) override;

  void pull(const transfer::Pull& pull) override;
  void withdraw(transfer::PullId id) override;
  void withdraw_if_unheard(transfer::PullId id) override;
  void serve(transfer::ServeId id, Extent from) override;
  void decline(transfer::ServeId id) override;
  void post(const transfer::Peer& to, ByteSpan note) override;
  void post_question(const transfer::Peer& mirror, ByteSpan question) override;
  void warm(const transfer::Peer& /*source*/, transfer::Urgency /*urgency*/) override {}
  Duration backlog() const override;
  std::vector<transfer::SpareLink> set_aside(const transfer::Peer& source,
                                             transfer::Urgency urgency, size_t count) override;
  void ask(protocol::LoanId loan, std::vector<transfer::Part> parts) override;
  void take_back(const protocol::ReturnedLink& link) override;
  void send_ask(OwnerProcess& source, const transfer::Route& route, const Asked& asked);
  void send_to_worker(const Asked& asked);
  OwnerProcess& at(const std::string& address) const;
  void end_pull(transfer::PullId id, transfer::PullResult result);
  void receive(transfer::PullId id, ByteSpan bytes);

  Cluster& cluster_;
  protocol::OwnerIdentity identity_;
  Oracle::Member member_;
  Keeper keeper_{world_, identity_.pool_bytes, cluster_.settings.shards};
  std::shared_ptr<MemoryPool> pool_;
  std::unique_ptr<OwnerDisk> disk_;
  std::optional<owner::Owner> core_;
  owner::WitnessRecord witness_record_;
  Ticker witness_writes_{100ms};
  protocol::CheckInReply successor_;  // For the next run.

  std::map<LinkId, std::pair<MasterProcess*, std::shared_ptr<Link>>> links_;
  std::map<WorkerId, Attached> workers_;
  std::set<WorkerId> dead_workers_;  // The core has yet to hear of them.
  std::map<protocol::LoanId, LentLink> lent_links_;
  std::map<transfer::PullId, transfer::Pull> pulls_;
  std::map<transfer::ServeId, Asked> asks_;
  std::set<Digest> lost_keys_;
  std::set<uint32_t> known_rot_;  // By the value's checksum.
};

}  // namespace poolkv::sim
