#pragma once

#include <deque>
#include <functional>
#include <set>
#include <unordered_map>

#include "bench/common/histogram.h"
#include "bench/space/agenda.h"
#include "bench/workload/trace.h"
#include "owner/space/space.h"

namespace poolkv::bench {

struct SpaceFigures {
  Histogram fetch_waits;  // For room alone.
  Histogram put_waits;
  uint64_t moved_bytes = 0;
};

// The real Space, driven as an owner drives it, with no bytes and no network.
class ModelOwner : public owner::BlockUsage {
 public:
  using Placed = std::function<void(std::optional<SlotId>)>;
  using Evict = std::function<void(KeyNumber, uint8_t uses)>;

  ModelOwner(uint64_t pool_bytes, Agenda& agenda, SpaceFigures& figures, Evict evict);

  // Waits for room, in turn. The new copy is leased, and `find` does not see it yet.
  void allocate(Block block, owner::BlockState state, Placed placed);
  void publish(SlotId slot, owner::BlockState state);
  std::optional<SlotId> find(KeyNumber key) const;
  void lease(SlotId slot) { ++copies_[slot].leases; }
  void release(SlotId slot);
  void revoke(KeyNumber key);

  // When a transfer of `size` to this owner would end, if it were queued now.
  Duration receive(uint32_t size);
  owner::Space& space() { return space_; }
  owner::FadingRate& writing() { return writing_; }

  bool is_busy(SlotId slot) const override { return copies_[slot].leases > 0; }
  bool is_leased(SlotId slot) const override { return is_busy(slot); }
  bool try_drop(SlotId slot) override;

 private:
  struct Copy {
    KeyNumber key = 0;
    uint32_t leases = 0;
    bool published = false;
    bool moving = false;
  };
  struct Waiter {
    Block block;
    owner::BlockState state;
    Time since;
    Placed placed;
  };

  void poll_soon();
  void poll();
  void admit_waiters();
  void start_move();
  void free_if_unused(SlotId slot);

  Agenda& agenda_;
  SpaceFigures& figures_;
  Evict evict_;
  owner::Space space_;
  owner::FadingRate writing_;
  owner::SlotTable<Copy> copies_;
  std::unordered_map<KeyNumber, SlotId> published_;
  std::set<SlotId> free_slots_;
  SlotId next_slot_{};
  std::deque<Waiter> waiters_;
  uint64_t waiting_bytes_ = 0;
  Time link_free_at_;
  bool will_poll_ = false;
  bool will_retry_ = false;
  bool is_moving_ = false;
};

}  // namespace poolkv::bench
