#pragma once

#include <deque>
#include <map>

#include "consensus/context.h"
#include "consensus/replica_state.h"

namespace poolkv::consensus {

class Replica;
using Replicas = std::map<GroupId, std::unique_ptr<Replica>>;

// Saves snapshots, and trims the log behind them. The groups take turns, one for each share of the
// log's budget that is written, so the work is spread evenly and the log stays near its budget.
class Checkpoints {
 public:
  Checkpoints(Context& context, Disk& disk, const Replicas& replicas);

  void on_loaded(GroupId group, uint64_t snapshot_bytes) { sizes_[group] = snapshot_bytes; }
  void save_farewell(GroupId group, const LogSummary& farewell);
  void tick(Time now);

  uint64_t log_bytes() const;

 private:
  struct Save {
    GroupId group{};
    std::optional<LifeId> life;  // Empty for a farewell.
    ReplicaState::Checkpoint checkpoint;
    std::unique_ptr<Snapshot> snapshot;  // Until the disk has it.
  };

  void add(Save save);
  void give_to_disk();
  void on_result(const Save& save, const SaveResult& result, Time now);
  std::optional<GroupId> next_due() const;
  std::optional<GroupId> holding_back_the_log() const;

  Context& context_;
  Disk& disk_;
  const Replicas& replicas_;
  std::deque<Save> saving_;
  std::map<GroupId, uint64_t> sizes_;
  Position last_turn_ = 0;
  Time retry_at_;
};

}  // namespace poolkv::consensus
