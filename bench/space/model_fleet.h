#pragma once

#include <memory>

#include "bench/space/model_owner.h"
#include "master/core/retention/retention_planner.h"
#include "master/core/shard_state/record_table.h"

namespace poolkv::bench {

struct FleetFigures {
  SpaceFigures space;
  Histogram restores;
  Histogram put_requests;
  uint64_t asked_bytes = 0;
  uint64_t hit_bytes = 0;
  uint64_t local_bytes = 0;
  uint64_t put_bytes = 0;
  uint64_t sent_bytes = 0;  // Of puts, to other owners.
  uint64_t puts = 0;
  uint64_t refused_puts = 0;
  uint64_t samples = 0;
  double saved_shares = 0;  // Summed over the samples.
  double cached_shares = 0;
};

// Owners with the real allocator, eviction and placement, and shards that never fail.
class ModelFleet {
 public:
  // With `copies`, workers read into their own buffers and save from them.
  ModelFleet(uint32_t replicas, uint32_t keys, uint64_t seed, bool copies);

  void add_owner(uint64_t pool_bytes);
  // Lets time pass until the request is due, and starts it. Its puts come from `writer`.
  void start(const Request& request, uint32_t writer);
  FleetFigures& figures() { return figures_; }

 private:
  struct Record {
    std::vector<uint32_t> holders;  // Empty while the key has no value.
    std::vector<uint32_t> granted;
    uint64_t version = 0;
    Time touched;
  };
  static constexpr uint32_t kMasters = 3;
  static constexpr uint16_t kShards = 48;

  struct Save;
  struct Put;

  void read(const Request& request, uint32_t writer);
  void touch(KeyNumber key, std::optional<uint32_t> reader);
  void save(const Request& request, size_t first, uint32_t writer);
  void begin_step(const std::shared_ptr<Save>& save);
  void reserve(const std::shared_ptr<Save>& save, size_t first, uint64_t bytes);
  void probe(uint32_t writer, uint64_t bytes);
  void replicate(const std::shared_ptr<Put>& put);
  void choose_holders(Put& put);
  Duration commit_time(KeyNumber key);
  void commit(const Put& put);
  void evict(uint32_t asker, KeyNumber key, protocol::LastUse last_use, bool is_cold);
  void end(KeyNumber key);
  master::RecordTable& table_of(const Digest& key);
  void exchange_heartbeats();

  uint32_t replicas_;
  bool copies_;
  Random random_;
  Agenda agenda_;
  FleetFigures figures_;
  std::deque<ModelOwner> owners_;
  std::vector<Incarnation> live_;  // An owner's incarnation is its index.
  master::RetentionPlanner planner_{Time{}};
  std::array<Time, kMasters> next_rounds_;
  std::vector<Record> records_;
  // For their ghosts. How evenly those are forgotten is worth several points of hits.
  std::array<master::RecordTable, kShards> tables_;
};

}  // namespace poolkv::bench
