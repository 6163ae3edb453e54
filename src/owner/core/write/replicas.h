#pragma once

#include <map>

#include "owner/core/read/fetcher.h"
#include "owner/core/write/shard_writes.h"

namespace poolkv::owner {

// Copies that this owner holds for other owners' puts, until each put is decided.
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
  };

  struct EarlyStore {
    protocol::Store store;
    Alarms::Handle expiry;
  };

  bool is_deaf_to(const protocol::Store& store) const;
  bool is_early(const protocol::Store& store) const;
  void keep_for_later(const protocol::Store& store);
  void answer(const protocol::Store& store, bool ok);
  void on_lease_expired(WriteId value);

  Context& context_;
  Fleet& fleet_;
  Copies& copies_;
  Fetcher& fetcher_;
  ShardWrites& writes_;
  absl::flat_hash_map<WriteId, Waiting> waiting_;
  std::map<WriteId, EarlyStore> early_stores_;
};

}  // namespace poolkv::owner
