#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "owner/space/eviction/reuse_weights.h"
#include "owner/space/slot_queues.h"

namespace poolkv::owner {

// Says which saved value is worth least. It is LRU in which each kind of value ages at its own
// pace: one that is read twice as often may go unread for twice as long. Where kinds tell nothing,
// their weights come out equal and it is plain LRU.
class EvictionPolicy {
 public:
  EvictionPolicy() { weights_.fill(1); }

  void reset(SlotId slot);
  void describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses);
  void touch(SlotId slot, Time now);
  Time last_used(SlotId slot) const { return entries_[slot].used.value_or(Time{}); }
  uint8_t uses(SlotId slot) const { return entries_[slot].uses; }

  // A value that leaves and enters again keeps its age.
  void enter(SlotId slot, Time now);
  void leave(SlotId slot);
  std::optional<SlotId> least_worth(Time now);
  Duration lifetime() const { return lifetime_; }
  // The share of its life that a value would lose by going now.
  double life_left(SlotId slot, Time now) const;

  // What this owner has learned, and what it is to go by.
  const protocol::ReuseWeights& learned() const { return learner_.weights(); }
  void go_by(const protocol::ReuseWeights& weights);

 private:
  struct Entry {
    std::optional<Time> used;
    Time ages_from;
    protocol::ChainPosition position;
    uint8_t uses = 1;
    ReuseClass kind = 0;
    bool ranked = false;
  };

  void use(Entry& entry, Time now);
  void restart_age(Entry& entry, Time now) const;
  Duration age_of(const Entry& entry, Time now) const;
  void learn(Time now);

  SlotTable<Entry> entries_;
  std::array<absl::btree_set<std::pair<Time, SlotId>>, protocol::kReuseClasses> oldest_first_;
  size_t ranked_ = 0;
  protocol::ReuseWeights weights_;
  Duration lifetime_ = 2s;  // How long a value of worth one has lately been kept unread.

  ReuseLearner learner_;
  uint32_t slots_ = 0;
  uint32_t next_sample_ = 0;
  size_t uses_since_fit_ = 0;
};

}  // namespace poolkv::owner
