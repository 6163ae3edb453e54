#pragma once

#include "keeper/deposit.h"
#include "owner/core/environment.h"
#include "owner/daemon/keeper_place.h"
#include "owner/daemon/options.h"
#include "owner/daemon/table_file.h"
#include "owner/ipc/former_workers.h"

namespace poolkv::owner {

// The pool, and all that a successor needs to go on with it. A keeper has a copy of each file, if
// there is a keeper. For the loop's thread, but for `pool`.
//
// A kept pool may have last copies, and all owners may get a new setting at once. So only damage
// drops one unasked, and --fresh does once the root has admitted the run. A pool that cannot have
// the size of --pool keeps its own, and with any other setting that does not suit it the owner
// ends, and leaves it as it is.
class KeptPool {
 public:
  // The one that the keeper holds, or else a new one. An error leaves the keeper's where it is.
  static Result<std::unique_ptr<KeptPool>> open(const Options& options,
                                                const protocol::OwnerIdentity& identity);

  // A host may lack the memory for two pools. So a run with --fresh that finds one with the keeper
  // leaves it there, and has only a tiny one to register with. It then starts again.
  bool is_only_to_register() const { return is_only_to_register_; }

  pool::Pool& pool() const { return *pool_; }
  TableFile::LastWords& last_words() const { return file_->last_words(); }
  // Once.
  Environment environment(Host& host, transfer::Transport& transport,
                          std::span<const std::unique_ptr<FileDrive>> drives);
  void slide(Extent from, Extent to);

  // Before the worker gets any file.
  Result<> add_worker(WorkerId id, const LocalPeer& peer, const Fd& leases);
  void remove_worker(WorkerId id);

  // Keeps in touch with the keeper. Gives the former workers that are gone since the last call.
  std::vector<WorkerId> tend();
  bool is_kept() const;  // By a keeper that a successor could find.
  const protocol::KeeperPlace& place() const { return place_; }  // Of its latest keeper.

  // Whether another keeper might hold the predecessor's pool. These three are for any thread with
  // the core's lock.
  bool may_leave_pool_of(const protocol::Member& predecessor) const;
  void note_disk(const DiskLabel& label);
  void note_joined(Incarnation incarnation);
  const Successor& successor() const { return successor_; }
  // Whether --masters may have changed since a run last joined the fleet. If so, another fleet that
  // answers there need not have taken the place of the pool's.
  bool has_other_masters() const;

  // For an owner that will not run its core again. Its successor then need not wait for the index's
  // serving leases.
  void void_index();
  // No successor will get it, and its memory goes with this process and its workers.
  void give_up();

 private:
  KeptPool(keeper::Deposit deposit, const Options& options);

  Result<> open_table_file(uint64_t pool_bytes);  // If the keeper has one.
  Result<> check_for_damage();
  uint64_t choose_size(uint64_t wanted) const;
  Result<> take_over(const Options& options);
  Result<> take_over_workers();
  Result<> replace(const Options& options);
  Result<> create(uint64_t bytes, pool::HugePages huge_pages);
  Result<> deposit_pool();

  keeper::Deposit deposit_;
  const std::string name_;
  const uint64_t masters_;  // A hash of --masters.
  bool is_only_to_register_ = false;
  std::optional<TableFile> file_;
  CopyTable table_;  // Until the core has it.
  pool::KeptSegments segments_;
  std::unique_ptr<pool::Pool> pool_;
  std::optional<FormerWorkers> former_workers_;
  Time former_hits_end_;
  Time former_transfers_end_;
  Successor successor_;
  std::vector<ObservedCommit> found_commits_;  // What the pool had seen, by group.
  protocol::KeeperPlace place_{.is_known = true};
  bool had_keeper_ = false;
};

}  // namespace poolkv::owner
