#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "owner/core/context.h"
#include "owner/core/copies/copy.h"

namespace poolkv::owner {

// Serves the pulls of repairs, a few at a time and in the order of their coming. No leader can
// bound them, since each sees one shard. If the whole fleet shared a slow source's link, every pull
// would outlast its lease, and throw its bytes away.
class RepairTurns {
 public:
  explicit RepairTurns(Context& context) : context_(context) {}

  void on_asked(transfer::ServeId id, Incarnation reader, const Hold& copy);
  void on_served(transfer::ServeId id);  // It ignores those of others.
  void poll();

 private:
  // A value is asked for in pieces, which share one turn.
  struct Waiter {
    Incarnation reader{};
    Hold copy;  // It may have been loaded only for this.
    Time deadline;
    absl::InlinedVector<transfer::ServeId, 1> pieces;
  };

  struct Turn {
    Incarnation reader{};
    Sending copy;
    uint32_t bytes = 0;
    size_t pieces = 0;
  };

  bool has_room_for(Incarnation reader) const;
  void begin(const Waiter& waiter);
  void serve(transfer::ServeId id, const Copy& copy);
  void decline(const Waiter& waiter);

  Context& context_;
  std::deque<Waiter> line_;
  absl::flat_hash_map<std::pair<SlotId, Incarnation>, Waiter*> in_line_;
  // A leader takes a slow pull for a failed one, and orders another. That gets no turn, and is
  // declined only late, or a third would come at once.
  std::deque<Waiter> duplicates_;
  absl::flat_hash_map<SlotId, Turn> turns_;
  absl::flat_hash_map<transfer::ServeId, SlotId> serving_;
  absl::flat_hash_map<Incarnation, size_t> turns_by_reader_;
  uint64_t bytes_ = 0;
};

}  // namespace poolkv::owner
