#pragma once

#include "master/core/notes.h"
#include "master/core/shard_leader/serving_leases.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// Whether the value depends on that owner, or on a predecessor that it has yet to reclaim from.
//
// A value depends on a holder unless another is live, and has told this leader that it has a sound
// disk or none: one that is silent may be dead, one that is draining may be going on this one's
// word, and a disk that takes no writes may not read either. It depends on a former holder too,
// unless such another has a disk, and is not the one whose sync is awaited.
bool has_last_copy(Incarnation owner, const protocol::Record& record, const ShardState& state,
                   const ServingLeases& leases);

// Counts the values that depend on one owner, in a paced walk through the shard's records.
class LastCopyCount {
 public:
  struct Result {
    uint64_t question = 0;
    uint64_t values = 0;
  };

  LastCopyCount(const ShardState& state, const ServingLeases& leases)
      : state_(state), leases_(leases) {}

  void begin(const AskLastCopies& question, Time now);  // A repeated question goes on where it was.
  bool step(Time now);                                  // True if that has ended the count.
  std::optional<Result> result() const;

 private:
  const ShardState& state_;
  const ServingLeases& leases_;
  AskLastCopies question_;
  std::optional<size_t> next_page_;  // While it counts.
  uint64_t values_ = 0;
  Time renewed_by_;  // Every holder that runs has renewed its lease since the question by then.
  bool is_second_walk_ = false;
};

}  // namespace poolkv::master
