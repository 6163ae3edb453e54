#pragma once

#include <map>
#include <set>

#include "owner/core/copies/copies.h"
#include "owner/core/metadata/eviction_batch.h"

namespace poolkv::owner {

// Makes room ahead of need, as Space advises: leaves values to the disk or asks shards to evict
// them, and moves blocks.
class Evictor {
 public:
  // Why a victim that is not on this owner's disk may yet deserve to live on.
  struct DiskTrouble {
    Time missed_until;  // For these two, see DiskCatchUp.
    bool has_missed_none_inherited = false;
    bool is_unread = false;  // So an inherited copy may be on it after all.
  };

  Evictor(Context& context, MasterLinks& links, Copies& copies)
      : context_(context), links_(links), copies_(copies) {}

  // Whether that has made room at once, by leaving values to the disk.
  bool poll(DiskTrouble disk);
  // Evicts the value, unless this owner's disk may have it.
  void shed(WriteId value, DiskTrouble disk);
  // Whether an eviction is under way that would give a copy's place back to a predecessor.
  bool is_handing_back() const { return !handed_back_.empty(); }

  void on_moved(const Move& move);
  // The value has ended, or is no longer saved here.
  void on_gone(WriteId value);
  void on_spared(WriteId value);
  // The evictions asked of this shard may be lost, so room must be found elsewhere.
  void on_cut_off(GroupId shard);

 private:
  void settle_hand_backs();
  void ask_shard(Copy& victim, DiskTrouble disk);

  Context& context_;
  MasterLinks& links_;
  Copies& copies_;
  EvictionBatch batch_{context_, links_};
  std::set<WriteId> asked_;
  std::map<WriteId, GroupId> handed_back_;
  // An eviction rides with other traffic, unless its room is wanted before it is done.
  std::map<WriteId, GroupId> unhurried_;
  std::map<SlotId, Hold> moving_;
};

}  // namespace poolkv::owner
