#pragma once

#include "owner/core/disk/write_behind.h"

namespace poolkv::owner {

// Writes what a disk has missed while it was out of order, or lacks since it is new behind a kept
// pool. The other holders' disks have those values, so until then they are not to be evicted.
class DiskCatchUp {
 public:
  DiskCatchUp(Context& context, Copies& copies, const DiskOperations& operations,
              WriteBehind& write_behind);

  // Before anything else is written.
  void poll(bool is_reclaiming);
  // A copy that was last offered to the disk by then may be one that it has missed.
  Time missed_until() const;
  // Except an inherited one, if the disk kept up with the predecessor and has only been opening.
  bool has_missed_none_inherited() const { return has_missed_none_inherited_; }

 private:
  bool is_out_of_order() const;
  void offer_some();

  Context& context_;
  Copies& copies_;
  const DiskOperations& operations_;
  WriteBehind& write_behind_;
  std::optional<Time> open_by_;
  bool has_kept_pool_ = false;
  bool has_worked_ = false;
  bool has_opened_late_ = false;
  bool has_missed_none_inherited_ = false;
  bool is_new_ = false;  // And has yet to get the kept pool.
  Time missed_until_ = Time::min();
  Time lap_is_for_ = Time::min();   // A lap has begun for what was missed until then,
  Time made_up_for_ = Time::min();  // and all of it has been written.
  Time next_lap_;
  size_t slots_left_ = 0;
};

}  // namespace poolkv::owner
