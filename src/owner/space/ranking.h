#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "owner/space/slot_queues.h"
#include "protocol/value.h"

namespace poolkv::owner {

// POLICY: 0 LRU, 1 SIEVE, 2 S3-FIFO, 3 fixed weights, 4 learned weights, 5 hit density.
class Ranking {
 public:
  Ranking();
  void reset(SlotId slot) {
    entries_[slot] = {};
    slots_ = std::max(slots_, raw(slot) + 1);
  }
  void describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses);
  void touch(SlotId slot, Time now);
  uint8_t uses(SlotId slot) const;

  void enter(SlotId slot, Time now);
  void leave(SlotId slot);
  std::optional<SlotId> least_worth(Time now);

  double margin(Time now) {
    const auto s = least_worth(now);
    return s ? in_seconds(now - entries_[*s].used) / weights_[entries_[*s].kind] : 0;
  }
  bool was_read(SlotId slot) const { return entries_[slot].visits > 0; }
  void forget_reads(SlotId slot) { entries_[slot].visits = 0; }

 private:
  static constexpr size_t kKinds = 32;
  static constexpr size_t kAges = 64;

  struct Entry {
    Time used;
    Time key;
    protocol::ChainPosition position;
    uint8_t uses = 1;
    uint8_t kind = 0;
    uint8_t visits = 0;
    bool ranked = false;
  };
  struct Cell {
    double hits = 0;
    double seen = 0;
  };

  uint8_t kind_of(const Entry& entry) const;
  void sample(Time now);
  void learn();
  std::optional<SlotId> sieve();
  std::optional<SlotId> s3_fifo();

  SlotTable<Entry> entries_;
  SlotQueues queues_{kKinds};
  std::array<absl::btree_set<std::pair<Time, SlotId>>, kKinds> order_;
  double margin_ = 0;
  std::array<size_t, kKinds> counts_{};
  size_t count_ = 0;
  uint32_t slots_ = 0;
  uint32_t cursor_ = 0;
  size_t since_learning_ = 0;
  std::optional<SlotId> hand_;
  std::array<std::array<Cell, kAges>, kKinds> cells_{};
  std::array<double, kKinds> weights_;
  std::array<double, kKinds> ratios_;
  std::array<std::array<double, kAges>, kKinds> density_{};
  double typical_age_ = 0;
};

}  // namespace poolkv::owner
