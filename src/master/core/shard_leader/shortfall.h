#pragma once

#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// How many of a shard's values are short of copies. The state counts only each owner's copies, and
// a value may lack several. So while any are missing, this walks the records in paced laps.
class Shortfall {
 public:
  explicit Shortfall(const ShardState& state) : state_(state) {}

  void step();

  // Zero exactly when no copy is missing. Otherwise it may be a lap behind.
  uint64_t values() const;
  // Whether the last step found no copy missing, under the roster that is in force now.
  bool is_none() const { return whole_under_ == state_.roster().version; }

 private:
  const ShardState& state_;
  std::optional<LogIndex> whole_under_;
  size_t next_page_ = 0;
  uint64_t in_this_lap_ = 0;
  uint64_t in_last_lap_ = 0;
};

}  // namespace poolkv::master
