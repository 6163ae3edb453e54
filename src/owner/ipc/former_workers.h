#pragma once

#include <map>

#include "owner/ipc/mapping_watch.h"
#include "owner/ipc/peer.h"
#include "owner/ipc/quarantine.h"
#include "pool/pool.h"

namespace poolkv::owner {

// The workers of an owner's predecessors. They ask nothing of it, but their views hold their slots,
// and they may write to their reservations. For one thread at a time.
class FormerWorkers {
 public:
  struct Changes {
    std::vector<WorkerId> gone;     // As in GatewayEvents::on_worker_gone.
    std::vector<WorkerId> removed;  // They hold nothing either.
  };

  explicit FormerWorkers(pool::Pool& pool) : pool_(&pool) {}

  // `slots` is the limit of the pool as the worker knew it.
  Result<> add(WorkerId id, LocalPeer peer, const Fd& leases, uint32_t slots,
               std::vector<SlotId> reserved);
  std::vector<WorkerId> ids() const;
  // Nothing announces these.
  Changes survey();

 private:
  struct Former {
    LocalPeer peer;
    std::shared_ptr<pool::LeaseTable> leases;
    MappingWatch mapping;
    std::vector<SlotId> reserved;
    bool is_gone = false;
    Quarantine quarantine;
  };

  pool::Pool* pool_;
  std::map<WorkerId, Former> workers_;
};

}  // namespace poolkv::owner
