#pragma once

#include "owner/core/copies/copies.h"
#include "owner/core/peers/fleet.h"

namespace poolkv::owner {

// What the shards' records still give this run's predecessors: see protocol::Owed. No row can say
// that, since a value may have been pinned or ended since it was written, and a disk may be unread.
//
// A shard that has not spoken may owe anything.
class OwedCopies {
 public:
  OwedCopies(const Context& context, const MasterLinks& links, const Fleet& fleet, Copies& copies)
      : context_(context), links_(links), fleet_(fleet), copies_(copies) {}

  void on_owed(GroupId shard, const protocol::Owed& owed);
  // Keeps the room of the pins among them.
  void poll();

  // Whether no record depends on a predecessor's disk any more.
  bool are_none() const;

 private:
  struct Word {
    protocol::Owed owed;
    Epoch epoch{};
  };

  const Context& context_;
  const MasterLinks& links_;
  const Fleet& fleet_;
  Copies& copies_;
  std::map<GroupId, Word> words_;
};

}  // namespace poolkv::owner
