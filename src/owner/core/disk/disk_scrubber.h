#pragma once

#include "owner/core/disk/disk_operations.h"
#include "owner/core/repair/disowns.h"

namespace poolkv::owner {

// Reads the whole disk in paced laps, so that a bad copy is repaired before its twin is needed.
class DiskScrubber {
 public:
  DiskScrubber(Context& context, DiskCopies& disk, DiskOperations& operations, Lookups& lookups,
               Disowns& disowns)
      : context_(context),
        disk_(disk),
        operations_(operations),
        lookups_(lookups),
        disowns_(disowns) {}

  // `rate` is in bytes a second. At zero nothing is read.
  void poll(uint64_t rate);

 private:
  void check(DiskCopy& copy);
  void audit(const protocol::Value& value);

  Context& context_;
  DiskCopies& disk_;
  DiskOperations& operations_;
  Lookups& lookups_;
  Disowns& disowns_;
  size_t next_row_ = 0;
  Time resumes_;
  bool is_checking_ = false;
  Alarms::Handle wake_up_;
};

}  // namespace poolkv::owner
