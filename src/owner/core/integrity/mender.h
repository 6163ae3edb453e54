#pragma once

#include <set>

#include "owner/core/disk/disk_tier.h"
#include "owner/core/integrity/scrubber.h"
#include "owner/core/read/fetcher.h"

namespace poolkv::owner {

// Replaces a copy that the disk cannot read, as on a bad sector. It may be the last good one, and
// the error may pass. So its row is given up only when the bytes are in memory, if need be from
// another holder. The record never changes.
//
// A drive that is lost is emptied in the same way, copy by copy, onto the owner's other drives. Its
// rows may be good, so each stays as a spare until the new one is durable.
class Mender {
 public:
  Mender(const Context& context, Copies& copies, DiskTier& disk, Fetcher& fetcher,
         Scrubber& scrubber, LostCopyReports& lost_copy_reports)
      : context_(context),
        copies_(copies),
        disk_(disk),
        fetcher_(fetcher),
        scrubber_(scrubber),
        lost_copy_reports_(lost_copy_reports) {}

  void poll();

 private:
  size_t mends_on(DriveId drive) const;
  void check_suspects(DriveId drive);
  void empty_lost_drives();
  void fetch_unbacked();
  bool can_leave_its_drive(const DiskCopy& copy) const;
  bool is_to_be_replaced(const DiskCopy& copy) const;
  void start(WriteId value);
  void finish(Copy& copy);

  const Context& context_;
  Copies& copies_;
  DiskTier& disk_;
  Fetcher& fetcher_;
  Scrubber& scrubber_;
  LostCopyReports& lost_copy_reports_;
  std::vector<std::set<WriteId>> suspects_{context_.drives.size()};  // By drive.
  absl::btree_map<WriteId, DriveId> under_way_;
  std::vector<WriteId> finished_;  // Among those.
  size_t next_slot_ = 0;           // Of the lap over lost drives.
  Time next_step_;
  WriteId last_unbacked_;  // Of the lap over those.
  size_t unbacked_fetches_ = 0;
  Time next_lap_over_unbacked_;
};

}  // namespace poolkv::owner
