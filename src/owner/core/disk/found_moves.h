#pragma once

#include "owner/core/copies/allocation_queue.h"
#include "owner/core/disk/disk_operations.h"
#include "owner/core/disk/disk_window.h"

namespace poolkv::owner {

// Moves pins whose rows are still unclaimed, to rows that are unclaimed too. The bytes pass through
// a reservation in the pool, which no reader can find. Nothing finds the new row either until it is
// durable, so a move can be dropped at any time.
class FoundMoves {
 public:
  FoundMoves(Context& context, Copies& copies, AllocationQueue& allocations,
             DiskOperations& operations)
      : context_(context),
        copies_(copies),
        disk_(copies.disk()),
        allocations_(allocations),
        operations_(operations) {}

  bool can_move(const DiskCopy& copy) const;
  bool has_room() const { return window_.has_room(); }
  // False if the disk has no room for it outside the stretch.
  bool begin(const DiskCopy& found, PageRun stretch);
  // Call it before each sync too, since a pin may have ended.
  void finish();
  bool awaits_sync() const;
  uint64_t pages_coming() const { return pages_coming_; }

 private:
  struct Move {
    DiskRowId from{};
    Hold buffer;  // Empty once the copying is over.
  };

  DiskCopy* source_of(const DiskCopy& spare);  // Null if it has been claimed, or has ended.
  bool may_go_on(const DiskCopy& spare);
  void read(DiskCopy& spare);
  void write(DiskCopy& spare);
  void end_copying(DiskCopy& spare);

  Context& context_;
  Copies& copies_;
  DiskCopies& disk_;
  AllocationQueue& allocations_;
  DiskOperations& operations_;
  std::map<DiskRowId, Move> moves_;  // By the new row, on which each counts as an operation.
  DiskWindow window_{kWriteBehindDepth, context_.identity.pool_bytes};
  uint64_t pages_coming_ = 0;
  Time paused_until_;
};

}  // namespace poolkv::owner
