#pragma once

#include <set>

#include "owner/core/disk/drive.h"
#include "owner/core/masters/master_links.h"

namespace poolkv::owner {

// Lets an heir tell a disk from an old copy of it. Each sync that has covered a write takes the
// disk to a new *mark*, which the masters keep. DriveSet holds the labels against those marks.
//
// Any one group that commits a mark is enough. It is offered to the shards in turn, and to the root
// if none takes it. So an heir must hear every group, and until then its disk is *unconfirmed*.
class DiskMarks {
 public:
  DiskMarks(const LocalState& state, MasterLinks& links) : state_(state), links_(links) {}

  void on_noted(GroupId shard, protocol::DiskMark mark);
  bool has_heard_every_group() const;

  void on_reached(uint64_t syncs);
  void poll();
  protocol::DiskMark for_root() const;

 private:
  bool can_offer_to(GroupId shard) const;
  std::optional<GroupId> first_taker(size_t turn) const;

  const LocalState& state_;
  MasterLinks& links_;

  std::set<GroupId> heard_;

  protocol::DiskMark first_;  // These three are this run's.
  protocol::DiskMark latest_;
  protocol::DiskMark noted_;
  Time unnoted_since_;
  Time next_offer_;
  size_t turn_ = 0;
};

}  // namespace poolkv::owner
