#pragma once

#include "sim/owner_process.h"

namespace poolkv::sim {

// Does what the client library does, one call at a time, and tells the oracle what it saw.
class Worker {
 public:
  struct Keys {
    std::vector<Digest> hot;   // Overwritten and deleted all the time, and sometimes pinned.
    std::vector<Digest> cold;  // Several times what the pools hold.
    std::vector<std::vector<Digest>> chains;  // Of those keys. Empty unless chains are used.

    std::vector<Digest> all() const {
      std::vector<Digest> keys = hot;
      keys.insert(keys.end(), cold.begin(), cold.end());
      return keys;
    }
  };

  Worker(Cluster& cluster, OwnerProcess& owner, const Keys& keys)
      : cluster_(cluster), world_(cluster.world), owner_(owner), keys_(keys) {}

  // Makes random calls until it is told to stop.
  void start_traffic(Duration mean_pause);
  void rush_for(Duration span) { rush_ends_ = world_.now() + span; }
  void stop_traffic() { mean_pause_.reset(); }
  // Its leases and reservations are left for the owner to take back. Another takes its place.
  void only_read() { only_reads_ = true; }
  void die();
  void connect_as_tenant(Duration timeout);  // Anew, and so it learns the tenant's id.

  const OwnerProcess& owner() const { return owner_; }
  bool is_idle() const { return !on_reply_ && views_ == 0; }
  bool is_attached() const { return pool_ != nullptr; }
  // It is slow to notice a restart, and until then its calls reach nobody.
  bool reaches_its_owner() const { return is_attached() && owner_.run() == owner_run_; }
  // Whether the last call had a definite answer.
  bool succeeded() const { return succeeded_; }
  // Of the reads that went to the owner, since the last call.
  std::vector<Duration> take_read_waits() { return std::exchange(read_waits_, {}); }

  void read(std::vector<Digest> keys, protocol::ReadMode mode, Duration timeout,
            protocol::Direct direct = protocol::Direct::kNo);
  // An inexact `match` or restore, as an engine makes. It succeeds only with all of the chain.
  void read_chain(const std::vector<Digest>& chain, protocol::ReadMode mode, Duration timeout);
  // In rounds, each of which begins where the last one ended. It succeeds only with every block.
  void stream(std::vector<Digest> chain, Duration timeout);
  // Only the keys of the first one's namespace.
  void put(std::vector<Digest> keys, bool pin, bool if_absent, Duration timeout);
  void erase(const std::vector<Digest>& keys, Duration timeout);

 private:
  using OnReply = std::function<void(const protocol::WorkerReply&)>;
  struct Attempt {
    Oracle::Tag tag = 0;
    Oracle::Version floor = 0;
  };

  struct Reading {
    std::vector<Digest> keys;
    protocol::Direct direct{};
    std::vector<Oracle::Version> floors;
    std::set<size_t> lent;  // The positions that its loans have named.
  };

  void take_turn();
  void make_random_call();
  std::vector<Digest> draw_batch(const std::vector<Digest>& keys, double chance_of_many);
  void look_after_owner();
  void receive(WorkerId id, const protocol::WorkerReply& reply);
  void call(protocol::WorkerRequest request, OnReply on_reply);
  std::optional<pool::IndexEntry> hit(const Digest& key);
  void on_arrival(const Digest& key, Oracle::Version floor);
  void on_read(const Digest& key, Oracle::Version floor, const protocol::ReadResult& result);
  void borrow(const protocol::Loan& loan, const protocol::LentLink& link,
              const std::shared_ptr<LentSocket>& socket);
  protocol::ReturnedLink drain(const protocol::LentLink& link, const LentSocket& socket,
                               const Reading& reading);
  void hold_view(const Digest& key, Oracle::Version floor, SlotId slot, Extent extent,
                 uint32_t expected);
  void reserve_and_fill(const std::vector<Digest>& keys, bool pin, bool if_absent,
                        Duration timeout);
  void commit(const protocol::Commit& request, const std::vector<Attempt>& attempts,
              Duration began);
  void show_good_copies(const std::vector<Digest>& keys);
  std::vector<Oracle::Version> floors_of(const std::vector<Digest>& keys);

  void use_a_chain(Duration timeout);  // chains.cc

  // clears.cc
  void in_namespace(protocol::NamespaceId id, Duration timeout, const Action& then);
  void clear(Duration timeout);

  Cluster& cluster_;
  World& world_;
  OwnerProcess& owner_;
  const Keys& keys_;
  std::optional<Duration> mean_pause_;
  bool takes_turns_ = false;
  bool only_reads_ = false;
  Duration rush_ends_{};

  WorkerId id_{};
  protocol::NamespaceId namespace_{};
  std::vector<WorkerId> former_ids_;  // With earlier runs of the owner.
  bool is_stopped_ = false;
  std::shared_ptr<MemoryPool> pool_;  // Null while it is not attached.
  uint64_t owner_run_ = 0;
  OnReply on_reply_;
  bool succeeded_ = false;
  std::vector<Duration> read_waits_;
  Reading reading_;    // The latest.
  Reading follow_up_;  // What it has matched, or what a loan has not brought.
  size_t views_ = 0;   // And lent links.
  uint64_t life_ = 0;
};

}  // namespace poolkv::sim
