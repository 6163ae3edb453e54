#pragma once

#include <queue>

#include "owner/core/disk/page_allocator.h"

namespace poolkv::owner {

// The free pages of one drive, and the free places in its index.
class DriveRoom {
 public:
  explicit DriveRoom(uint32_t pages) : pages_(pages), allocator_(pages) {}

  uint32_t pages() const { return pages_; }
  uint32_t free_pages() const { return allocator_.free_pages(); }

  // Takes the room of an earlier run's rows, newest first, before any other is given out. Those
  // whose pages a newer one has are taken out of `rows`, and returned.
  std::vector<DiskRowId> restore(std::vector<DiskRow>& rows);
  // Gives the row its id, runs and tails. False if there is no room now.
  [[nodiscard]] bool allocate(DiskRow& row);
  // Each takes from the row what it gives back.
  void release_pages(DiskRow& row) { allocator_.release(std::exchange(row.runs, {})); }
  void release_places(DiskRow& row);

 private:
  uint32_t pages_;
  PageAllocator allocator_;
  uint32_t places_ = 0;  // Those beyond have never been used.
  // The lowest goes first, since a full filesystem may have no room for the others.
  std::priority_queue<DiskRowId, std::vector<DiskRowId>, std::greater<>> free_places_;
};

}  // namespace poolkv::owner
