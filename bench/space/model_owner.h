#pragma once

#include <deque>
#include <functional>
#include <unordered_map>

#include "bench/common/histogram.h"
#include "bench/space/agenda.h"
#include "bench/workload/trace.h"
#include "owner/space/placement/placer.h"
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
  using Evict = std::function<void(KeyNumber, protocol::LastUse, bool is_cold)>;

  ModelOwner(uint64_t pool_bytes, Agenda& agenda, Random& random, SpaceFigures& figures,
             Evict evict);

  // Waits for room. The new copy is leased, and `find` does not see it yet.
  void allocate(Block block, owner::BlockState state, Placed placed);
  void publish(SlotId slot, owner::BlockState state);
  std::optional<SlotId> find(KeyNumber key) const;
  void lease(SlotId slot) { ++copies_[slot].leases; }
  void release(SlotId slot);
  void revoke(KeyNumber key);
  void spare(KeyNumber key);

  // Calls `write` once the write window has room. Its bytes count until `leave_window`.
  void enter_window(uint64_t bytes, std::function<void()> write);
  void leave_window(uint64_t bytes);

  // When a transfer of `size` to this owner would end, if it were queued now.
  Duration receive(uint32_t size);
  uint64_t pool_bytes() const { return pool_bytes_; }
  owner::Space& space() { return space_; }
  owner::Placer& placer() { return placer_; }

  bool is_busy(SlotId slot) const override { return copies_[slot].leases > 0; }
  bool is_leased(SlotId slot) const override { return is_busy(slot); }
  bool try_drop(SlotId slot) override;
  bool try_slide(SlotId slot, Extent to) override;

 private:
  struct Copy {
    KeyNumber key = 0;
    uint32_t leases = 0;
    bool published = false;
    bool moving = false;
    bool evicting = false;
  };
  struct Waiter {
    Block block;
    owner::BlockState state;
    Time since;
    Placed placed;
  };

  void poll_soon();
  void poll();
  bool try_to_place(const Waiter& waiter);
  void admit_waiters();
  void ask_for_evictions();
  void start_move(const owner::Move& move);
  void free_if_unused(SlotId slot);

  uint64_t pool_bytes_;
  Agenda& agenda_;
  SpaceFigures& figures_;
  Evict evict_;
  owner::Space space_;
  owner::Placer placer_;
  owner::SlotTable<Copy> copies_;
  std::unordered_map<KeyNumber, SlotId> published_;
  std::vector<SlotId> free_slots_;
  SlotId next_slot_{};
  std::deque<Waiter> waiters_;  // Fetches first.
  std::deque<std::pair<uint64_t, std::function<void()>>> writes_;
  uint64_t window_bytes_ = 0;
  std::vector<std::function<void()>> unsent_evictions_;
  Time link_free_at_;
  Time mover_free_at_;
  bool will_poll_ = false;
  bool will_retry_ = false;
};

}  // namespace poolkv::bench
