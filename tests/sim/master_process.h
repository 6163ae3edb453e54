#pragma once

#include "consensus/node.h"
#include "master/core/master.h"
#include "sim/cluster.h"
#include "sim/thread.h"
#include "unit/consensus/memory_disk.h"

namespace poolkv::sim {

// The real master core and the real consensus, on simulated threads, disk and network.
class MasterProcess : public Process,
                      private master::Host,
                      private consensus::Network,
                      private consensus::Application {
 public:
  using Receive = std::function<void(ByteSpan batch)>;

  MasterProcess(Cluster& cluster, const std::string& name);

  MasterId id() const { return id_; }  // Of the disk that it last started on.
  protocol::MasterRun known_as() const { return known_as_; }  // Its latest run, to the owners.
  consensus::MemoryDisk& disk() { return disk_; }
  void stall_disk(bool stalled);
  void stall_a_thread(Duration span);
  // The next `batches` that have a lookup find their link thread overloaded.
  void swamp(int batches) { batches_to_swamp_ = batches; }
  // From now on the link threads take time, this much for a lookup between them all.
  void set_lookup_cost(Duration cost) { lookup_cost_ = cost; }
  void hear_older_daemons(bool are_heard) { hears_older_daemons_ = are_heard; }
  bool is_caught_up() const { return is_running() && node_->caught_up(); }
  bool is_retired() const { return is_running() && node_->status(clock()).is_retired; }
  consensus::NodeStatus node_status() const { return node_->status(clock()); }  // As it logs.
  protocol::MasterStatus status() const { return master_->status(clock()); }

  bool leads_a_group() const { return is_running() && node_->status(clock()).leads > 0; }
  CommitHistory commit_history(GroupId group) const {
    return node_->recovery().commit_history(group);
  }

  void give(const protocol::Order& order);
  void recover(const protocol::RecoveryOrder& order);  // As given on its own host.
  // As at SIGTERM: it hands its groups over, and ends.
  void stop();

  // `client` has dialled this master.
  std::shared_ptr<Link> accept(LinkId id, Link::End client, Receive receive);
  void on_batch(LinkId link, ByteSpan batch);

 private:
  class Witness;

  struct Client {
    std::shared_ptr<Link> link;
    Receive receive;
  };

  bool has_twin() const { return cluster_.twin != nullptr && cluster_.twin->name() == name(); }
  void end_for_good(consensus::Exit reason);

  void on_start() override;
  void on_kill() override;
  Time poll() override;

  Time poll_consensus(Time now);
  Time write(size_t writer, Time now);
  void interleave();
  void add_step(Thread& thread, Thread::Step step);
  size_t thread_of(LinkId link) const { return raw(link) % link_threads_.size(); }
  void on_link_up(LinkId link, protocol::Party party, const std::string& name);
  void read_socket(LinkId link);
  void read_batch(LinkId link, ByteSpan batch, Time now);
  void on_link_down(LinkId link);

  void send(size_t link_thread, LinkId link, ByteSpan batch) override;
  void wake_writer(size_t writer) override { writers_[writer].wake(); }
  void wake_consensus_thread() override { consensus_thread_->wake(); }
  void wake_link_thread(size_t link_thread) override { link_threads_[link_thread].wake(); }
  void set_masters(const std::vector<protocol::MasterInfo>& /*masters*/) override {}
  void send(MasterId to, ByteSpan frame) override;
  std::vector<MasterId> connected() const override;
  std::optional<MasterId> disk_at_address_of(MasterId master) const override;
  bool may_have(GroupId group) const override { return master_->may_have(group); }
  bool can_apply(GroupId group, ByteSpan entry) const override {
    return master_->can_apply(group, entry);
  }
  consensus::StateMachine& open(GroupId group) override;
  void close(GroupId group) override;
  void on_note(MasterId from, ByteSpan note, Time now) override;

  Cluster& cluster_;
  MasterId id_{};
  protocol::MasterRun known_as_{};
  consensus::MemoryDisk disk_;
  bool is_disk_stalled_ = false;
  bool is_syncing_ = false;
  bool is_stopping_ = false;
  bool hears_older_daemons_ = false;
  int batches_to_swamp_ = 0;
  Duration lookup_cost_{};
  std::map<LinkId, std::vector<Bytes>> unread_;  // Only while messages have a cost.
  std::optional<consensus::Node> node_;
  std::optional<master::Master> master_;
  std::optional<Thread> consensus_thread_;
  std::deque<Thread> writers_;
  std::deque<Thread> link_threads_;
  std::vector<Thread*> threads_;  // All of them, the consensus thread first.
  std::map<GroupId, std::unique_ptr<consensus::StateMachine>> witnesses_;
  std::map<LinkId, Client> clients_;
  // Two histories give one number to different owners, so the core may close a link between them.
  std::set<LinkId> links_across_fork_;
  std::set<LinkId> closed_links_;
};

}  // namespace poolkv::sim
