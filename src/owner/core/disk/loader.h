#pragma once

#include "owner/core/copies/allocation_queue.h"
#include "owner/core/disk/disk_operations.h"
#include "owner/core/repair/disowns.h"

namespace poolkv::owner {

// Brings copies from this owner's disk back into its pool. A load takes its room only when its turn
// has come, so a slow disk does not fill the pool with blocks that wait for it.
class Loader {
 public:
  using Done = std::function<void()>;

  Loader(Context& context, DiskCopies& disk, DiskOperations& operations, Copies& copies,
         AllocationQueue& allocations, Disowns& disowns)
      : context_(context),
        disk_(disk),
        operations_(operations),
        copies_(copies),
        allocations_(allocations),
        disowns_(disowns) {}

  // The value, if it can be loaded now.
  std::optional<protocol::Value> find(WriteId value) const;
  // Calls `done`, never at once, when the copy is whole or cannot be loaded.
  void load(Hold copy, Done done) {
    line_.push_back({std::move(copy), std::move(done), context_.now + kLongestWaitForLoad});
  }
  void poll();
  bool has_work() const { return !line_.empty() && lane_.has_room(); }

 private:
  struct Load {
    Hold copy;
    Done done;
    Time deadline;  // For its turn.
  };

  void read(const Load& load);
  void finish(const Load& load);

  Context& context_;
  DiskCopies& disk_;
  DiskOperations& operations_;
  Copies& copies_;
  AllocationQueue& allocations_;
  Disowns& disowns_;
  std::deque<Load> line_;
  DiskLane lane_{kLoadWindow, context_.identity.pool_bytes};
};

}  // namespace poolkv::owner
