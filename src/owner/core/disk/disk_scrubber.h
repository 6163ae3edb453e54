#pragma once

#include "owner/core/disk/drive_operations.h"
#include "owner/core/integrity/lost_copy_reports.h"

namespace poolkv::owner {

// Reads one drive's copies in paced laps, so that one which has gone bad is repaired before its
// twin does too. Any error, and a sync that hangs, also has it probe the drive, at any rate, until
// some read succeeds.
class DiskScrubber {
 public:
  DiskScrubber(Context& context, DiskCopies& disk, DriveId drive, DriveOperations& operations,
               LostCopyReports& lost_copy_reports)
      : context_(context),
        disk_(disk),
        drive_(drive),
        operations_(operations),
        lost_copy_reports_(lost_copy_reports) {}

  // Calls `done`, never at once, when the copy has been read, or that has failed.
  void check(DiskCopy& copy, std::function<void()> done);
  // `rate` is in bytes a second. Zero stops the laps.
  void poll(uint64_t rate, bool do_loads_wait);

 private:
  bool is_own(const DiskCopy& copy) const { return copy.drive == drive_ && copy.is_saved(); }
  bool can_probe_with(const DiskCopy& copy) const {
    return is_own(copy) && operations_.is_tested_by(copy);
  }
  void probe();
  void rest(Duration time);

  Context& context_;
  DiskCopies& disk_;
  const DriveId drive_;
  DriveOperations& operations_;
  LostCopyReports& lost_copy_reports_;
  size_t next_slot_ = 0;
  bool is_checking_ = false;
  Time resumes_;
  Time next_probe_;
  Alarms::Handle wake_up_;
};

}  // namespace poolkv::owner
