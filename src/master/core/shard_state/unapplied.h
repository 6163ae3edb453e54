#pragma once

#include <deque>

#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// What a replica has in its log and has not applied. Any of it may be committed, and have been told
// to somebody, without this replica's knowing.
class Unapplied {
 public:
  void append(LogIndex index, ByteSpan entry);
  void drop_from(LogIndex index);
  void drop_through(LogIndex index);

  bool names(const Digest& key) const;
  // The later of `applied` and any roster that has been appended. Rosters are the root's committed
  // facts, so one is true even if its entry here never commits.
  const Roster& newest_roster(const Roster& applied) const;

 private:
  struct Change {
    LogIndex index{};
    Digest key;
  };

  // Searched from end to end, which spares every commit a hash table. A leader keeps no more than
  // about 2,000 commands uncommitted, and usually a few dozen.
  std::deque<Change> changes_;
  Roster roster_;
};

}  // namespace poolkv::master
