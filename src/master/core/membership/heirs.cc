#include "master/core/membership/heirs.h"

#include "base/sabotage.h"

namespace poolkv::master {

using protocol::KeptPool;
using protocol::PoolId;
using protocol::PoolReport;

KeptPool pool_of_successor(const protocol::Member& predecessor, PoolId pool) {
  const bool has_same_pool = pool != PoolId{} && (pool == predecessor.pool->last_id ||
                                                  !enforced(Safeguard::kInheritOwnPool));
  const bool was_removed = predecessor.state == protocol::OwnerState::kRemoved &&
                           enforced(Safeguard::kDisinheritRemoved);
  if (!has_same_pool || was_removed || predecessor.incarnation == Incarnation{}) {
    return {.id = pool, .last_id = pool};
  }
  std::vector<Incarnation> awaited = predecessor.pool->awaited;
  // The first has all that was never reclaimed, and the latest have what was reclaimed first.
  if (awaited.size() == kMostAwaitedRuns) {
    awaited.erase(awaited.begin() + 1);
  }
  awaited.push_back(predecessor.incarnation);
  return {.id = pool,
          .awaited = std::move(awaited),
          .last_id = pool,
          .unused_disk = predecessor.pool->unused_disk,
          .disk_mark = predecessor.pool->disk_mark,
          .shares_unread = predecessor.pool->shares_unread,
          .keeper = predecessor.pool->keeper};
}

bool leaves_disk_behind(const protocol::Register& successor, const protocol::Member& predecessor) {
  const KeptPool& pool = *predecessor.pool;
  const bool has_disk = pool.is_shutting_down ||
                        (*pool.disk_mark != protocol::DiskMark{} && !pool.unused_disk->is_none);
  return has_disk && (*successor.pool != pool.last_id || *successor.has_no_disk);
}

bool is_news(const PoolReport& report, const KeptPool& pool) {
  return report.id != pool.id || report.is_restarting != pool.is_restarting ||
         report.is_shutting_down != pool.is_shutting_down ||
         report.is_all_on_disk != pool.is_all_on_disk ||
         report.shares_unread != pool.shares_unread || *report.keeper != *pool.keeper ||
         (report.has_reclaimed &&
          (!pool.awaited.empty() || *report.unused_disk != *pool.unused_disk));
}

void take_report(const PoolReport& report, KeptPool& pool) {
  pool.id = report.id;
  pool.last_id = report.id != PoolId{} ? report.id : pool.last_id;
  pool.is_restarting = report.is_restarting;
  pool.is_shutting_down = report.is_shutting_down;
  pool.is_all_on_disk = report.is_all_on_disk;
  pool.read_for = report.read_for;
  pool.read_for->resize(std::min(pool.read_for->size(), protocol::kMostReadFor));
  pool.shares_unread = report.shares_unread;
  pool.keeper = report.keeper;
  pool.disk_mark = std::max(*pool.disk_mark, *report.disk_mark);
  if (report.has_reclaimed) {
    pool.awaited.clear();
    pool.unused_disk = report.unused_disk;
  }
}

// Nobody waits for an owner that was to go for good, unless a restart cancels that.
Roster::Pool pool_in_roster(const protocol::Member& member) {
  if (member.pool->id == PoolId{} || (member.leaving && !member.pool->is_restarting)) {
    return Roster::Pool::kNotKept;
  }
  return member.pool->is_restarting || member.pool->is_shutting_down
             ? Roster::Pool::kAwaitsSuccessor
             : Roster::Pool::kKept;
}

}  // namespace poolkv::master
