#pragma once

#include <memory>

#include "bench/space/model_owner.h"
#include "master/core/retention/retention_planner.h"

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

// Owners with the real allocator, eviction and placement, and one shard that never fails.
class ModelFleet {
 public:
  ModelFleet(uint32_t replicas, uint32_t keys, uint64_t seed);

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
    protocol::LastUse last_use{};
    uint64_t evicted_as = 0;  // Which eviction left `last_use`.
  };
  static constexpr uint32_t kMasters = 3;

  struct Save;
  struct Put;

  void read(const Request& request, uint32_t writer);
  void touch(KeyNumber key, std::optional<uint32_t> reader);
  void save(const Request& request, size_t first, uint32_t writer);
  void reserve(const std::shared_ptr<Save>& save);
  void probe(uint32_t writer, uint64_t bytes);
  void replicate(const std::shared_ptr<Put>& put);
  void choose_holders(Put& put);
  Duration commit_time(KeyNumber key);
  void commit(const Put& put);
  void evict(uint32_t asker, KeyNumber key, protocol::LastUse last_use, bool is_cold);
  void end(KeyNumber key);
  void exchange_heartbeats();

  uint32_t replicas_;
  Random random_;
  Agenda agenda_;
  FleetFigures figures_;
  std::deque<ModelOwner> owners_;
  std::vector<Incarnation> live_;  // An owner's incarnation is its index.
  master::RetentionPlanner planner_{Time{}};
  std::array<Time, kMasters> next_rounds_;
  std::vector<Record> records_;
  uint64_t values_ = 0;
  uint64_t evictions_ = 0;
};

}  // namespace poolkv::bench
