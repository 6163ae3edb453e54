#pragma once

#include <absl/container/btree_set.h>

#include "owner/core/disk/disk_copies.h"

namespace poolkv::owner {

// A sync that fails may have lost any write since the last good one, and no later sync tells which.
// So those rows are *doubted* until they have been read back, after a sync that succeeded.
class UnsyncedWrites {
 public:
  void on_written(DiskSlot row) { written_.insert(row); }
  void on_sync_begun() { covered_ = std::exchange(written_, {}); }
  void on_synced(DiskResult result);

  // One that is to be read back now.
  std::optional<DiskSlot> take_doubted();
  void on_read_back(DiskSlot row, bool is_settled);

  // Whether a good sync has covered it, whatever has become of later ones.
  bool was_synced(DiskSlot row) const {
    return !written_.contains(row) && !covered_.contains(row) && !doubted_.contains(row) &&
           !due_.contains(row);
  }
  bool is_durable(DiskSlot row) const { return are_trusted() && was_synced(row); }
  // Whether the next good sync would leave every copy durable.
  bool are_trusted() const {
    return !has_failed_ && doubted_.empty() && due_.empty() && being_read_ == 0;
  }

 private:
  using Rows = absl::btree_set<DiskSlot>;

  Rows written_;
  Rows covered_;  // By the sync that is under way.
  Rows doubted_;
  Rows due_;
  size_t being_read_ = 0;
  bool has_failed_ = false;
};

}  // namespace poolkv::owner
