// Real Nodes on a simulated network, disks and clocks. It checks at every step that replicas agree,
// and that a leader that is sure of its place is the only one and lacks nothing. It stands in for
// the root's state: while the root has a leader, a disk that it finds succeeds the last of that
// name.
#pragma once

#include <set>

#include "consensus/node.h"
#include "unit/consensus/history.h"
#include "unit/consensus/memory_disk.h"

namespace poolkv::consensus {

constexpr GroupId kShard{1};

class Fleet {
 public:
  struct Machine {
    MemoryDisk disk;
    MasterId id{};      // Of the disk that it last started on.
    MasterId placed{};  // The disk that has its name.
    std::unique_ptr<Lists> lists;
    std::unique_ptr<Network> network;
    std::unique_ptr<Node> node;  // Null while it is down.
    double clock_rate = 1;
    uint32_t reach = 0;
    bool keeps_callers_waiting = false;
    Duration cpu_time{};
    Duration lag{};        // Of all that it hears.
    Duration sync_time{};  // At least.
    Duration syncing_for{};
    bool is_paused = false;
    bool is_disk_stalled = false;
    bool is_astray = false;  // It may lead a false history, which no owner would heed.
    std::vector<std::pair<MasterId, Bytes>> inbox;
  };

  // Each group has `voters` of the masters. The others observe the root. All are started.
  Fleet(uint64_t seed, int masters, int groups, int voters);

  MasterId id_of(int master) const { return machines_[master].placed; }
  int size() const { return static_cast<int>(machines_.size()); }
  Machine& operator[](int master) { return machines_[master]; }
  Random& random() { return random_; }
  const History& history() const { return history_; }
  const std::vector<GroupPlacement>& placements() const { return placements_; }
  Duration elapsed() const { return elapsed_; }

  void start(int master);  // Unless it is up.
  void crash(int master);
  void place(GroupId group, const std::vector<int>& voters);
  void outdate_placements(bool are_outdated) { history_.has_outrun_placements = are_outdated; }

  void cut(int from, int to) { cuts_.emplace(from, to); }
  void isolate(int master);
  void set_weather(double loss, Duration longest_delay);
  void heal();  // Everything, and starts those that are down.

  // On every master, each of which must then hear all that run.
  void recover_without(const std::vector<MasterId>& gone);
  // If a master's log asks for that order, every master runs, and none has a disk that it names.
  void recover_if_asked();

  // What an owner has seen of each group, once it has renewed its leases. Every group needs a
  // leader.
  std::vector<ObservedCommit> observed_commits() const;
  void check_in(const std::vector<ObservedCommit>& by_group);  // With every master that runs.

  // Hands over the next frame between those two, with these at its end. False if it is refused.
  bool forge(int from, int to, const std::vector<Message>& messages);

  void set_writing(bool writing) { is_writing_ = writing; }
  void run(Duration span);
  bool run_until(const std::function<bool()>& done, Duration limit = 30s);

  std::optional<int> sure_leader(GroupId group) const;
  std::vector<MasterId> sound_voters(int leader, GroupId group) const {
    return machines_[leader].node->sound_voters(group, clock_of(machines_[leader]));
  }
  std::vector<ReplicaReport> replicas(int master) const {
    return machines_[master].node->replicas(clock_of(machines_[master]));
  }
  NodeStatus status(int master) const {
    return machines_[master].node->status(clock_of(machines_[master]));
  }
  std::vector<Applied>& entries(GroupId group) { return history_.groups[group]; }
  size_t committed(GroupId group) { return history_.groups[group].size(); }
  uint64_t total(uint64_t Counters::*counter) const;
  // Every group is where it is placed, has a leader, and is current on all its members.
  bool is_in_place() const;
  bool is_settled() const;  // And each is led by its first voter.
  std::string describe() const;

 private:
  class Port;
  struct Frame {
    MasterId from{};
    MasterId to{};
    Bytes bytes;
  };

  Time clock_of(const Machine& machine) const;
  int named(MasterId disk) const;
  void tell_placements(Machine& machine);
  void pass_names_on();
  void send(int from, MasterId to, ByteSpan bytes);
  void step();
  void step(Machine& machine);
  void check_leaders();

  Random random_;
  History history_;
  std::vector<Machine> machines_;
  std::vector<GroupPlacement> placements_;
  std::vector<MasterId> retired_;
  std::multimap<Duration, Frame> in_flight_;
  std::set<std::pair<int, int>> cuts_;
  double loss_ = 0;
  Duration longest_delay_{};
  Duration elapsed_{};
  bool is_writing_ = true;
};

}  // namespace poolkv::consensus
