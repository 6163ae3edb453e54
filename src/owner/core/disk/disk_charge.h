#pragma once

#include "owner/core/disk/disk_copies.h"
#include "owner/core/disk/tuning.h"
#include "owner/space/slot_queues.h"

namespace poolkv::owner {

// Promises room on the disk before a copy is taken, so that a stop can write every copy without
// asking a master. Each value that this owner holds or offers is charged its pages once: by its row
// if it has one, and otherwise by its slot in the pool. DiskEvictor keeps the sum within the disk.
//
// This is only counting, so no put waits for the drive.
class DiskCharge {
 public:
  // What is to become of a copy that has no row.
  enum class Kind : uint8_t { kOrdinary, kPinned, kEvicting };

  explicit DiskCharge(const DiskCopies& rows) : rows_(rows) {}

  static uint32_t pages_for(uint32_t size) { return std::max(padded_pages_for(size), 1U); }

  // Replaces the slot's charge. It is zero pages for a cache, and for a value that has a row.
  void set(SlotId slot, uint32_t pages, Kind kind);
  uint64_t unwritten_pages(Kind kind) const { return unwritten_[raw(kind)]; }
  uint64_t pinned_pages() const { return rows_.pinned_pages() + unwritten_pages(Kind::kPinned); }
  uint64_t total() const;
  // What the drives in service are sure to take. A value lies on one, so each but the last may be
  // left with a gap that is just too small for the largest.
  uint64_t capacity() const { return capacity_with(largest_); }
  uint64_t uncharged_pages() const;
  uint64_t headroom() const { return rows_.pages() / kDiskPerHeadroom; }

  // Whether a new copy may be taken now, if so many of the charged pages are free for the asking.
  bool has_room_for(uint32_t size, uint64_t cleared_pages) const;
  // Whether evictions could make that room.
  bool could_hold(uint32_t size) const { return !limit_ || fits_beside_pins(size); }
  bool fits_beside_pins(uint32_t size) const;

  // Every copy is taken, until `impose` is called. It begins so.
  void lift() { limit_.reset(); }
  // A disk that is overcharged takes new copies as fast as it evicts old ones. So its limit begins
  // above its size, and follows the charge down with each call.
  void impose();

  // The pages for which copies wait.
  uint64_t demand() const { return demand_; }
  void clear_demand() { demand_ = 0; }
  void add_demand(uint32_t size);

 private:
  struct Share {
    uint32_t pages = 0;
    Kind kind{};
  };

  uint64_t capacity_with(uint32_t largest_pages) const;

  const DiskCopies& rows_;
  SlotTable<Share> shares_;
  std::array<uint64_t, raw(Kind::kEvicting) + 1> unwritten_{};
  std::optional<uint64_t> limit_;
  uint64_t capacity_at_limit_ = 0;  // When that was set.
  uint64_t demand_ = 0;
  uint32_t largest_ = 0;  // No copy that is unwritten, or that waits, has more pages.
};

}  // namespace poolkv::owner
