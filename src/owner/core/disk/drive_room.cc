#include "owner/core/disk/drive_room.h"

namespace poolkv::owner {

std::vector<DiskRowId> DriveRoom::restore(std::vector<DiskRow>& rows) {
  std::vector<DiskRowId> overlapped;
  std::vector<bool> is_used;
  const auto use = [&](DiskRowId place) {
    is_used.resize(std::max<size_t>(is_used.size(), raw(place) + 1));
    is_used[raw(place)] = true;
  };
  std::erase_if(rows, [&](const DiskRow& row) {
    if (!allocator_.take(row.runs)) {
      overlapped.push_back(row.id);
      return true;
    }
    use(row.id);
    std::ranges::for_each(row.tails, use);
    return false;
  });
  places_ = static_cast<uint32_t>(is_used.size());
  free_places_.clear();
  for (uint32_t place = places_; place-- > 0;) {
    if (!is_used[place]) {
      free_places_.push_back(static_cast<DiskRowId>(place));
    }
  }
  return overlapped;
}

bool DriveRoom::allocate(DiskRow& row) {
  std::optional<PageRuns> runs = allocator_.allocate(padded_pages_for(row.value.size));
  if (!runs) {
    return false;
  }
  // Only a drive that is overcharged can run out of places.
  const size_t places = 1 + tails_for(runs->size());
  while (free_places_.size() < places && places_ < pages_) {
    free_places_.push_back(static_cast<DiskRowId>(places_++));
  }
  if (free_places_.size() < places) {
    allocator_.release(*runs);
    return false;
  }
  row.id = free_places_.back();
  row.runs = *std::move(runs);
  row.tails.assign(free_places_.end() - static_cast<ptrdiff_t>(places), free_places_.end() - 1);
  free_places_.resize(free_places_.size() - places);
  return true;
}

void DriveRoom::release_places(DiskRow& row) {
  for (const DiskRowId tail : std::exchange(row.tails, {})) {
    free_places_.push_back(tail);
  }
  free_places_.push_back(row.id);
}

}  // namespace poolkv::owner
