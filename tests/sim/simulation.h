#pragma once

#include "sim/nemesis.h"

namespace poolkv::sim {

// One run: a cluster of a random shape takes traffic and faults, heals, and is then emptied.
class Simulation {
 public:
  // For backups, it has few founders, and nobody stands by.
  Simulation(uint64_t seed, bool verbose, bool is_for_backups);

  // The world then tells what happened.
  const World& run();
  // Instead of that: no faults, but messages that take time to serve, and too many of them.
  const World& run_overloaded();
  // Or the founders all come back on backups, after the fleet has grown or only gone on.
  const World& run_with_backups();

 private:
  using Disks = std::vector<std::pair<MasterProcess*, consensus::MemoryDisk>>;

  void found_masters(size_t count);
  void add_standbys();
  void add_owners(size_t count);
  OwnerProcess* running_as(Incarnation incarnation);

  void watch_saved_copies();
  void watch_readiness();
  void watch_fences();
  void count_quorum_reads();
  // Each is empty when all is well, and otherwise says what is not yet.
  std::string ask_for_lost_copies();
  std::string what_is_unhealed();
  std::string what_has_leaked();
  void await(const std::function<std::string()>& what_is_wrong);
  void log_the_masters() const;
  void await_success(Worker& worker, const std::string& call);
  void serve_without_a_master();
  void end_late_drains();
  void restart(OwnerProcess& owner);
  std::vector<MasterProcess*> members() const;
  void repair_with_two_masters_apart();
  void repair_with_a_minority_apart();
  void overwrite_with_an_owner_apart();
  void cut_link(const Process& one, const Process& other);
  void drain_all_but_one();
  void stream_every_value();
  void use_and_empty_the_store();

  void add_readers(double overload);
  void keep_reading(Worker& reader, Duration until);
  std::map<GroupId, Term> terms_now() const;
  void watch_leases_and_leaders(const std::map<GroupId, Term>& terms);

  void take_back_elections();
  void set_traffic(bool is_on);
  void work_for(Duration span);
  Disks copy_disks(bool stops_them);
  void put_in(const Disks& disks, const std::map<GroupId, Stamp>& true_stamps);
  void grow_to(size_t count);
  void run_apart(const Disks& backups, const std::map<GroupId, Stamp>& true_stamps);

  World world_;
  Network network_{world_};
  protocol::Settings settings_;
  Oracle oracle_;
  Cluster cluster_{world_, network_, oracle_, settings_};
  std::deque<MasterProcess> masters_;
  std::deque<OwnerProcess> owners_;
  Worker::Keys keys_;
  std::deque<Worker> workers_;
  std::deque<Worker> readers_;  // Those that make an overload.
  Operator operator_{cluster_};
  std::map<Incarnation, uint64_t> counted_quorum_reads_;
  Nemesis nemesis_{cluster_, workers_, operator_};
};

}  // namespace poolkv::sim
