#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "base/clock.h"
#include "base/ids.h"

namespace poolkv::owner {

// Quorums and mirrors build no fan-out tree, and would send every reader of a hot value to its
// holders. So only the first few that come this way are served. The rest wait for a leader.
class ReaderCap {
 public:
  static constexpr size_t kMostReaders = 4;  // As many as a tree sends to any owner.
  static constexpr Duration kWindow = 1s;    // Longer than a failover.

  // A reader that was admitted stays so, since it may ask for the value in several pieces.
  [[nodiscard]] bool admits(WriteId value, Incarnation reader, Time now);

 private:
  absl::flat_hash_map<WriteId, absl::InlinedVector<Incarnation, kMostReaders>> readers_;
  std::deque<std::pair<Time, WriteId>> windows_;  // When each ends, in order.
};

}  // namespace poolkv::owner
