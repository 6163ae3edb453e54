#pragma once

#include "sim/owner_process.h"

namespace poolkv::sim {

// A reader that asks every owner's tables at the worst moments, over a network that takes no time,
// and has every lineup that was ever told. Workers alone would seldom ask within the millisecond in
// which an answer is wrong. The oracle judges what it hears like any worker's answers.
class MirrorAudit {
 public:
  explicit MirrorAudit(Cluster& cluster) : cluster_(cluster), world_(cluster.world) {}

  // From now on it asks for a key whenever a call has seen it change, and for all now and then.
  void start(std::vector<Digest> keys);
  // Those of the shard's latest lineup that run.
  std::vector<OwnerProcess*> mirrors_of(GroupId id);
  // Empty if each shard has its mirrors, and these have exactly its records, and nobody else any.
  std::string what_is_amiss();

 private:
  struct Shard {
    std::map<LogIndex, std::vector<Incarnation>> lineups;  // By version.
    LogIndex fences_hold_through{};
  };

  void go_round();
  void note_fences();
  void note_lineups();
  void count(OwnerProcess& owner);
  void ask(const Digest& key);
  void judge(const OwnerProcess& mirror, const protocol::Present& present);
  std::string what_is_amiss(GroupId id, size_t wanted);
  Shard& shard(GroupId id) { return shards_[{cluster_.oracle.fleet(), id}]; }

  Cluster& cluster_;
  World& world_;
  std::vector<Digest> keys_;
  std::map<std::pair<protocol::FleetId, GroupId>, Shard> shards_;
  std::map<Oracle::Member, owner::MirrorReads::Counts> counted_;
};

}  // namespace poolkv::sim
