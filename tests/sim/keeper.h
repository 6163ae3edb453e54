#pragma once

#include <memory>
#include <set>

#include "owner/core/copies/copy_table.h"
#include "sim/memory_pool.h"
#include "sim/world.h"

namespace poolkv::sim {

// What a host keeps from one run of its owner to the next. The table is the real one.
class Keeper {
 public:
  struct Pool {
    std::shared_ptr<MemoryPool> memory;
    owner::CopyTable table;
    std::vector<WorkerId> former_workers;
  };

  Keeper(World& world, uint64_t pool_bytes, uint16_t shards)
      : world_(world), pool_bytes_(pool_bytes), shards_(shards) {}

  // The last run's pool, with a new index, or else a new one.
  Pool hand_over();
  // These two only while no owner runs.
  void drop_pool();
  void damage_table();

  protocol::PoolId pool_id() const;
  // A new pool may have the id of an earlier one, by way of the disk.
  void on_registered(Incarnation run) { runs_.insert(run); }
  bool is_pool_of(Incarnation run) const { return runs_.contains(run); }
  // Whether the latest run has found a copy with that checksum, and other bytes.
  bool handed_over_rot(uint32_t checksum) const { return rotten_.contains(checksum); }

  void on_attached(WorkerId worker) { writers_.insert(worker); }
  // True if the worker could write the pool until now.
  bool on_detached(WorkerId worker) { return writers_.erase(worker) > 0; }

 private:
  World& world_;
  uint64_t pool_bytes_;
  uint16_t shards_;

  std::shared_ptr<MemoryPool> memory_;
  Bytes table_;
  bool is_damaged_ = false;
  std::set<Incarnation> runs_;
  std::set<WorkerId> writers_;
  std::set<uint32_t> rotten_;
};

}  // namespace poolkv::sim
