#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "owner/core/reclaim/kept_disk.h"

namespace poolkv::owner {

// What this owner may leave to the disks of holders that have shut down before it. Nobody can read
// those any more. So before each closes, it is asked to read the values that this owner's own stop
// could end: those in memory that are not safe on its own disk. ReadBacks is their side.
//
// A closed disk counts only under a lease. An owner that is cut off cannot tell a fleet that has
// shut down from one that has lost that disk, and needs this owner's copy.
//
// A holder that has read all that it shares with this owner's pool also tells the root. That serves
// a run which was not there to hear it.
class ClosedDisks {
 public:
  ClosedDisks(Context& context, Fleet& fleet, Copies& copies, const DiskTier& tier,
              const KeptDisk& own_disk)
      : context_(context), fleet_(fleet), copies_(copies), tier_(tier), own_disk_(own_disk) {}

  void on_closing(const protocol::Closing& closing);
  void on_fleet_update();
  void on_repair(const protocol::Record& record);
  bool shares_unread() const;  // See protocol::KeptPool.
  // By the root's word, once no machine takes copies. The value's record must be current.
  bool can_count_on(Incarnation holder, const protocol::Value& value) const;

 private:
  struct Disk {
    absl::btree_set<WriteId> wanted;
    absl::btree_map<WriteId, bool> is_good;  // Of all that were ever wanted.
    absl::btree_set<WriteId> late;           // Their repairs began when it was stopping, or gone.
    bool is_closed = false;
  };

  bool is_own_disk_well() const;
  bool has_read(Incarnation holder, WriteId value) const;
  void find_wanted(Incarnation holder, Disk& disk) const;
  bool shares_late_value_with(Incarnation holder) const;
  bool was_read_for_pool(const protocol::Member& holder) const;

  Context& context_;
  Fleet& fleet_;
  Copies& copies_;
  const DiskTier& tier_;
  const KeptDisk& own_disk_;
  const protocol::NameDigest name_ = protocol::name_digest(context_.identity.name);
  std::map<Incarnation, Disk> disks_;
};

}  // namespace poolkv::owner
