#include "owner/space/eviction/headroom.h"

#include <algorithm>
#include <utility>

namespace poolkv::owner {
namespace {

// How many allocations back each estimate looks.
constexpr uint64_t kExtremesMemory = 512;
constexpr uint64_t kMeanMemory = 64;
constexpr double kEmptyMemory = 256;
constexpr double kBurstMemory = 2048;

// Shares of the pool, as divisors.
constexpr uint64_t kLeastReserve = 64;
constexpr uint64_t kMostForBursts = 28;
constexpr uint64_t kMostLargeRoom = 16;
constexpr uint64_t kMostForWaiters = 8;
constexpr uint64_t kMostFragments = 8;
constexpr uint64_t kMostFragmentsAfterGrowth = 32;

constexpr double kEmptyEnough = 0.04;

// Each costs moves to keep up, and the fourth is hardly ever needed.
constexpr uint64_t kMostLargeRooms = 3;

}  // namespace

void Headroom::note_allocated(uint64_t size) {
  if (++allocations_ % kExtremesMemory == 0) {
    last_round_ = std::exchange(this_round_, {});
  }
  this_round_ = {std::min(this_round_.smallest, size), std::max(this_round_.largest, size)};
  mean_size_ += (static_cast<double>(size) - mean_size_) /
                static_cast<double>(std::min(allocations_, kMeanMemory));
  const Layout& layout = blocks_.layout();
  const double empty = 1.0 * layout.holes().bytes() / layout.bytes();
  empty_share_ += (empty - empty_share_) / kEmptyMemory;
  // Fetches count for more than puts: their waits matter most, and their copies fill the headroom.
  const uint64_t in_flight =
      2 * blocks_.taken(Standing::kHeld) + blocks_.taken(Standing::kPending) / 2;
  burst_ = std::max(static_cast<double>(in_flight), burst_ * (1 - 1 / kBurstMemory));
}

uint64_t Headroom::bytes() const {
  const uint64_t pool = blocks_.layout().bytes();
  const uint64_t wanted = std::max(2 * large_size(), static_cast<uint64_t>(burst_));
  // It gives way when fragments or other owners' evictions have left the pool empty enough.
  const double share = 1.0 / kMostForBursts - std::max(0.0, empty_share_ - kEmptyEnough);
  const auto most = static_cast<uint64_t>(std::max(0.0, share) * static_cast<double>(pool));
  return std::max({large_size(), pool / kLeastReserve, std::min(wanted, most)});
}

bool Headroom::is_short(uint64_t waiting_bytes) const {
  const uint64_t pool = blocks_.layout().bytes();
  // When blocks have just grown, every eviction leaves a fragment. That calls for moves rather than
  // more evictions, unless the moves fall behind.
  const bool have_grown =
      blocks_.taken(Standing::kSaved) < blocks_.count(Standing::kSaved) * fragment_size() / 2;
  const uint64_t most_ignored = pool / (have_grown ? kMostFragmentsAfterGrowth : kMostFragments);
  const uint64_t ignored = std::min(fragment_bytes(), most_ignored + waiting_bytes);
  // Held blocks are the headroom at work, and most come back in a moment; but some never do.
  const uint64_t lent = std::min(blocks_.taken(Standing::kHeld), bytes() / 2);
  const uint64_t coming =
      blocks_.layout().free_ranges().bytes() - ignored + lent + blocks_.taken(Standing::kAsked);
  return coming < bytes() + std::min(waiting_bytes, pool / kMostForWaiters);
}

uint64_t Headroom::fragment_size() const {
  const uint64_t smallest = std::min(this_round_.smallest, last_round_.smallest);
  return allocations_ == 0 ? 0 : std::max(smallest, static_cast<uint64_t>(mean_size_ * 2 / 3));
}

uint64_t Headroom::fragment_bytes() const {
  return blocks_.layout().free_ranges().bytes() - usable_bytes();
}

uint64_t Headroom::large_size() const {
  return std::min(std::max(this_round_.largest, last_round_.largest),
                  blocks_.layout().bytes() / kMostLargeRoom);
}

bool Headroom::lacks_large_rooms() const {
  const uint64_t size = large_size();
  // Large rooms are mostly in use rather than lost, and come back when the readers let go.
  const bool is_in_use = blocks_.taken(Standing::kHeld) >= bytes() / 16;
  return size > 0 && !is_in_use &&
         !blocks_.layout().free_ranges().fits(size, std::min(kMostLargeRooms, bytes() / 2 / size));
}

}  // namespace poolkv::owner
