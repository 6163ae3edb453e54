#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <set>

#include "owner/core/reclaim/kept_disk.h"

namespace poolkv::owner {

// What this owner may leave to the disks of holders that have shut down before it. Nobody can read
// those any more. So before each closes, it is asked to read the values that this owner's own stop
// could end: those in memory that are not safe on its own disk. ReadBacks is their side.
//
// Once that disk is closed, each copy that was read has a *receipt*, which is kept with the pool
// and needs no master. It names the holder, and ends when that is fenced or is off the record.
// Should this owner not hear of a move, the holder stays a former one until another disk has the
// value.
//
// That disk may be lost while this owner is cut off, and the fleet would then need its copy. So
// without a lease, a receipt counts only if the masters have *left*: the last lease came at about
// the time of a master's farewell.
//
// A holder that has read all that it shares with this owner's pool also tells the root. That serves
// a run which was not there to hear it, while the masters are in reach.
class ClosedDisks {
 public:
  ClosedDisks(Context& context, Fleet& fleet, Copies& copies, const DiskTier& tier,
              const KeptDisk& own_disk);

  void on_closing(const protocol::Closing& closing);
  void on_fleet_update();
  void on_renewed();
  void on_farewell();
  bool have_masters_left() const { return have_masters_left_; }
  void on_repair(const protocol::Record& record);
  bool shares_unread() const;  // See protocol::KeptPool.
  bool is_own_disk_well() const;
  // By the root's word, once no machine takes copies. The value's record must be current.
  bool can_count_on(Incarnation holder, const protocol::Value& value) const;

 private:
  struct Disk {
    absl::btree_set<WriteId> wanted;
    absl::btree_map<WriteId, bool> is_good;  // Of all that were ever wanted.
    absl::btree_set<WriteId> late;           // Their repairs began when it was stopping, or gone.
    bool is_closed = false;
  };

  void give_receipts(Incarnation holder, Disk& disk);
  void end_receipts_of_fenced();
  void set_masters_have_left(bool have_left);
  void set_receipt(SlotId slot, Incarnation holder);
  bool has_read(Incarnation holder, WriteId value) const;
  void find_wanted(Incarnation holder, Disk& disk) const;
  bool shares_late_value_with(Incarnation holder) const;
  bool was_read_for_pool(const protocol::Member& holder) const;
  bool is_written(WriteId value) const;

  Context& context_;
  Fleet& fleet_;
  Copies& copies_;
  const DiskTier& tier_;
  const KeptDisk& own_disk_;
  const protocol::NameDigest name_ = protocol::name_digest(context_.identity.name);
  std::map<Incarnation, Disk> disks_;
  std::set<Incarnation> named_by_receipts_;
  Time renewed_at_ = Time::min();
  Time farewell_at_ = Time::min();
  bool have_masters_left_ = context_.table.have_masters_left();
};

}  // namespace poolkv::owner
