#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "owner/space/knobs.h"
#include "owner/space/slot_queues.h"
#include "owner/space/worths.h"

namespace poolkv::owner {

// Says which saved value is worth least. It is LRU in which each kind of value ages at its own
// pace: one that is read twice as often may go unread for twice as long. Where kinds tell nothing,
// their worths come out equal and it is plain LRU.
class Ranking {
 public:
  Ranking() { worths_.fill(1); }

  void reset(SlotId slot);
  void describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses);
  void place(SlotId slot, protocol::ChainPosition position) { entries_[slot].position = position; }
  void touch(SlotId slot, Time now);
  uint8_t uses(SlotId slot) const { return entries_[slot].uses; }

  // A value that leaves and enters again keeps its age.
  void enter(SlotId slot, Time now);
  void leave(SlotId slot);
  std::optional<SlotId> least_worth(Time now);

  Duration oldest_age(Time now) const { return oldest(now) ? age_of(*oldest(now), now) : 0s; }
  // How near its turn a value is: from 0 when just used, to 1 for the next to go.
  double ripeness(SlotId slot, Time now) const;
  // Some of the values that are at least this ripe, the ripest of each kind first.
  std::vector<SlotId> ripe(double least, Time now) const;

  // What this owner has learned, and what it is to go by.
  const protocol::Worths& learned() const { return learner_.worths(); }
  void go_by(const protocol::Worths& worths);

 private:
  struct Entry {
    std::optional<Time> used;
    Time ages_from;
    protocol::ChainPosition position;
    uint8_t uses = 1;
    Kind kind = 0;
    bool ranked = false;
  };

  Duration age_of(SlotId slot, Time now) const;
  std::optional<SlotId> oldest(Time now) const;
  void use(Entry& entry, Time now);
  void learn(Time now);

  SlotTable<Entry> entries_;
  std::array<absl::btree_set<std::pair<Time, SlotId>>, protocol::kValueKinds> oldest_first_;
  size_t ranked_ = 0;
  protocol::Worths worths_;
  Duration lifetime_ = 2s;  // How long a value of worth one has lately been kept unread.

  WorthLearner learner_;
  uint32_t slots_ = 0;
  uint32_t next_sample_ = 0;
  size_t uses_since_fit_ = 0;
};

}  // namespace poolkv::owner
