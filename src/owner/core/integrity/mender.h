#pragma once

#include <set>

#include "owner/core/disk/disk_tier.h"
#include "owner/core/integrity/scrubber.h"
#include "owner/core/read/fetcher.h"

namespace poolkv::owner {

// Replaces a copy that the disk cannot read, as on a bad sector. It may be the last good one, and
// the error may pass. So its row is given up only when the bytes are in memory, if need be from
// another holder. The record never changes.
class Mender {
 public:
  Mender(Copies& copies, DiskTier& disk, Fetcher& fetcher, Scrubber& scrubber,
         LostCopyReports& lost_copy_reports)
      : copies_(copies),
        disk_(disk),
        fetcher_(fetcher),
        scrubber_(scrubber),
        lost_copy_reports_(lost_copy_reports) {}

  void poll();

 private:
  void start(WriteId value);
  void finish(Copy& copy);

  Copies& copies_;
  DiskTier& disk_;
  Fetcher& fetcher_;
  Scrubber& scrubber_;
  LostCopyReports& lost_copy_reports_;
  std::set<WriteId> suspects_;
  std::set<WriteId> under_way_;
  std::vector<WriteId> finished_;  // Among those.
};

}  // namespace poolkv::owner
