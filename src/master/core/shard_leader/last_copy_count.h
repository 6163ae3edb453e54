#pragma once

#include "master/core/notes.h"
#include "master/core/shard_leader/serving_leases.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// Counts the values that depend on one owner, in a paced walk through the shard's records.
//
// A value depends on a holder unless another is live and can read its copies: one that is silent
// may be dead, and one that is draining may be going on this one's word. It depends on a former
// holder too, unless such another has a disk, and is not the one whose sync is awaited.
class LastCopyCount {
 public:
  struct Result {
    uint64_t question = 0;
    uint64_t values = 0;
  };

  LastCopyCount(const ShardState& state, const ServingLeases& leases)
      : state_(state), leases_(leases) {}

  void begin(const AskLastCopies& question);  // A repeated question goes on where it was.
  bool step();                                // True if that has ended the count.
  std::optional<Result> result() const;

 private:
  bool is_own(Incarnation holder) const;
  bool is_last_copy(const protocol::Record& record) const;

  const ShardState& state_;
  const ServingLeases& leases_;
  AskLastCopies question_;
  std::optional<size_t> next_page_;  // While it counts.
  uint64_t values_ = 0;
};

}  // namespace poolkv::master
