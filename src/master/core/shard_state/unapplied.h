#pragma once

#include <deque>
#include <string>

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

  std::deque<Change> changes_;
  // One byte of each change's key, for memchr. A hash table would make every commit pay for the
  // rare quorum read, and a leader keeps no more than about 2,000 commands uncommitted.
  std::string tags_;
  Roster roster_;
};

}  // namespace poolkv::master
