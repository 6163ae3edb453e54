#pragma once

#include "owner/core/copies/copies.h"
#include "owner/core/disk/disk_copies.h"

namespace poolkv::owner {

// Makes room on the disk, from the value that has gone unread for longest.
class DiskEvictor {
 public:
  DiskEvictor(Context& context, MasterLinks& links, DiskCopies& disk, const Copies& copies)
      : context_(context), links_(links), disk_(disk), copies_(copies) {}

  // Restores the headroom, and has at least this many pages on their way. False if no more can be
  // had.
  bool make_room(uint64_t pages);
  void on_spared(WriteId value);
  // Before a stop. They would only have to be written again, and push out the next.
  void spare_copies_in_memory() { is_stopping_ = true; }

 private:
  DiskCopy* next_victim();
  void evict(DiskCopy& victim);

  Context& context_;
  MasterLinks& links_;
  DiskCopies& disk_;
  const Copies& copies_;
  bool is_stopping_ = false;
};

}  // namespace poolkv::owner
