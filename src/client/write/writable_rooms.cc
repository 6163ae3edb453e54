#include "client/write/writable_rooms.h"

#include <unistd.h>

#include "client/attach/attachment.h"

namespace poolkv::client {
namespace {

constexpr size_t kMostRuns = 32;  // Each takes two of the kernel's mappings.

const std::byte* end_of(ByteSpan bytes) {
  return bytes.data() + bytes.size();
}

}  // namespace

bool WritableRooms::add(const Slot& slot) {
  const ByteSpan room = Attachment::room_of(slot);
  if (room.empty()) {
    return true;
  }
  const ByteSpan pages(room.data(), pool::round_up(room.size(), getpagesize()));
  const size_t segment = Attachment::segment_of(slot);
  for (size_t i = 0; i < runs_.size(); ++i) {
    ByteSpan& run = runs_[i];
    if (segments_[i] == segment && (end_of(run) == pages.data() || end_of(pages) == run.data())) {
      run = {std::min(run.data(), pages.data()), run.size() + pages.size()};
      return true;
    }
  }
  if (runs_.size() == kMostRuns) {
    return false;
  }
  runs_.push_back(pages);
  segments_.push_back(segment);
  return true;
}

Result<> WritableRooms::map() {
  Result<MappedParts> mapped = map_again_guarded(runs_, pool::Access::kReadWrite);
  if (!mapped) {
    return mapped.error();
  }
  mapped_ = *std::move(mapped);
  return {};
}

MutableByteSpan WritableRooms::of(const Slot& slot) const {
  const ByteSpan room = Attachment::room_of(slot);
  for (size_t i = 0; i < runs_.size(); ++i) {
    if (runs_[i].data() <= room.data() && room.data() < end_of(runs_[i])) {
      return {mapped_.starts[i] + (room.data() - runs_[i].data()), room.size()};
    }
  }
  return {};  // It is empty.
}

}  // namespace poolkv::client
