#pragma once

#include "owner/core/context.h"
#include "owner/core/disk/disk_copies.h"

namespace poolkv::owner {

// Decides whether this owner can hold one more pin. Each holder promises that before the pin is
// committed, so no count is ever overtaken by pins that are under way.
//
// A pin must always fit the pool, so those that are not in memory yet keep their room: the
// predecessors' that the shards still owe, and this run's that are only on its disk. Beyond that,
// new pins stop at the root's allowance. Repairs go by their leaders' orders instead.
class PinRoom {
 private:
  struct Release {
    uint64_t bytes;
    void operator()(PinRoom* room) const { room->promised_ -= bytes; }
  };

 public:
  // It must last until this owner has heard of the pin, or that there will be none.
  using Promise = std::unique_ptr<PinRoom, Release>;

  PinRoom(uint64_t pool_bytes, const Space& space, const DiskCopies& disk)
      : pool_bytes_(pool_bytes), space_(space), disk_(disk) {}

  // Null if there is no room.
  [[nodiscard]] Promise promise(uint32_t size);
  // False while some shard has yet to say what it owes. It promises nothing meanwhile.
  bool is_known() const { return is_owed_known_; }

  // The room of the pins that are not in memory, or not yet as this run's own.
  uint64_t awaited_bytes() const { return owed_ + disk_.reserved_bytes(); }
  uint64_t bytes() const { return space_.pinned_footprint() + awaited_bytes(); }

  void set_owed(uint64_t bytes, bool is_known);
  void follow(const protocol::PinAllowance& allowance);

 private:
  const uint64_t pool_bytes_;
  const Space& space_;
  const DiskCopies& disk_;
  uint64_t owed_ = 0;
  bool is_owed_known_ = false;
  uint64_t allowed_ = protocol::PinAllowance().bytes;
  uint64_t promised_ = 0;
};

}  // namespace poolkv::owner
