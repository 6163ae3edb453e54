#pragma once

#include <optional>

#include "base/clock.h"
#include "owner/space/slot_queues.h"
#include "protocol/value.h"

namespace poolkv::owner {

// Says which saved value is worth least: the one that has gone unread for longest.
class Ranking {
 public:
  void reset(SlotId slot) { entries_[slot] = {}; }
  void describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses);
  void touch(SlotId slot, Time now);
  uint8_t uses(SlotId slot) const;

  void enter(SlotId slot, Time now);
  void leave(SlotId slot);
  std::optional<SlotId> least_worth(Time now);

 private:
  struct Entry {
    uint8_t uses = 1;
    bool ranked = false;
  };

  SlotTable<Entry> entries_;
  SlotQueues queues_{1};
};

}  // namespace poolkv::owner
