#include "owner/ipc/former_workers.h"

#include <ranges>

namespace poolkv::owner {

Result<> FormerWorkers::add(WorkerId id, LocalPeer peer, const Fd& leases, uint32_t slots,
                            std::vector<SlotId> reserved) {
  using pool::LeaseTable;
  auto memory = pool::Mapping::of(leases, LeaseTable::bytes_for(slots), pool::Access::kReadWrite);
  if (!memory) {
    return memory.error();
  }
  auto table = std::make_shared<LeaseTable>(*std::move(memory), slots);
  table->turn_away();  // If it has not arrived yet.
  std::vector<SlotId> counted_before;
  table->collect_hits(counted_before);
  pool_->add_worker(id, table);
  workers_.emplace(
      id, Former{std::move(peer), table, {leases.duplicate(), *table}, std::move(reserved)});
  return {};
}

std::vector<WorkerId> FormerWorkers::ids() const {
  const auto ids = std::views::keys(workers_);
  return {ids.begin(), ids.end()};
}

FormerWorkers::Changes FormerWorkers::survey() {
  Changes changes;
  const Time now = Clock::now();
  for (auto& [id, worker] : workers_) {
    const bool has_left =
        worker.leases->has_departed() || has_died(worker.peer) || worker.mapping.has_ended();
    if ((has_left || worker.leases->has_closed()) && !std::exchange(worker.is_gone, true)) {
      changes.gone.push_back(id);
    }
    if (has_left && !worker.quarantine.has_begun()) {
      worker.quarantine.begin(*worker.leases, worker.reserved, now);
    }
    if (worker.quarantine.is_over(now)) {
      pool_->remove_worker(id);
      worker.leases->free_memory();
      changes.removed.push_back(id);
    }
  }
  for (const WorkerId id : changes.removed) {
    workers_.erase(id);
  }
  return changes;
}

}  // namespace poolkv::owner
