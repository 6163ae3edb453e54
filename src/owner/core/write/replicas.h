#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "owner/core/metadata/shard_writes.h"
#include "owner/core/read/fetcher.h"

namespace poolkv::owner {

// Copies that this owner holds for other owners' puts, until each put is decided.
//
// The values that a writer sends together are a run. They are answered together, so that the writer
// wakes once, and commits them in one frame to each master.
class Replicas {
 public:
  Replicas(Context& context, Fleet& fleet, Copies& copies, Fetcher& fetcher, ShardWrites& writes)
      : context_(context), fleet_(fleet), copies_(copies), fetcher_(fetcher), writes_(writes) {}

  void on_store(const protocol::Store& store);
  // Takes up the stores that were waiting for the masters to name their writers, or for a lease.
  void resume_early_stores();
  // No record names the copy, and its put can no longer make one do so.
  void discard(WriteId value);
  // The shard has spoken of the value, so the copy's fate no longer hangs on its put.
  void on_committed(WriteId value) { waiting_.erase(value); }

 private:
  struct Waiting {
    Hold copy;
    Offer offer;
    Alarms::Handle placement_lease;
    PinRoom::Promise pin_room;
  };

  struct EarlyStore {
    protocol::Store store;
    Alarms::Handle expiry;
  };

  struct Run {
    WriteId last;  // It has that writer's pulls up to this one.
    std::vector<WriteId> stored;
    Alarms::Handle overdue;
  };

  static bool needs_pin_room(const protocol::Store& store);
  bool is_deaf_to(const protocol::Store& store) const;
  bool is_early(const protocol::Store& store) const;
  void keep_for_later(const protocol::Store& store);
  void on_pulled(const Copy& copy, WriteId value, FetchResult result);
  bool is_flowing(const Run& run) const;
  void end_run(Incarnation writer);
  void answer(WriteId value, bool ok);
  void on_lease_expired(WriteId value);

  Context& context_;
  Fleet& fleet_;
  Copies& copies_;
  Fetcher& fetcher_;
  ShardWrites& writes_;
  absl::flat_hash_map<WriteId, Waiting> waiting_;
  std::map<WriteId, EarlyStore> early_stores_;
  absl::btree_map<WriteId, const Copy*> pulling_;
  std::map<Incarnation, Run> runs_;
};

}  // namespace poolkv::owner
