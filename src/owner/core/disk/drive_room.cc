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
  free_places_ = {};
  for (uint32_t place = 0; place < places_; ++place) {
    if (!is_used[place]) {
      free_places_.push(static_cast<DiskRowId>(place));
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
    free_places_.push(static_cast<DiskRowId>(places_++));
  }
  if (free_places_.size() < places) {
    allocator_.release(*runs);
    return false;
  }
  const auto take_place = [&] {
    const DiskRowId place = free_places_.top();
    free_places_.pop();
    return place;
  };
  row.id = take_place();
  row.runs = *std::move(runs);
  row.tails.resize(places - 1);
  std::ranges::generate(row.tails, take_place);
  return true;
}

void DriveRoom::release_places(DiskRow& row) {
  for (const DiskRowId tail : std::exchange(row.tails, {})) {
    free_places_.push(tail);
  }
  free_places_.push(row.id);
}

}  // namespace poolkv::owner
