#pragma once

#include "owner/core/reclaim/kept_disk.h"

namespace poolkv::owner {

// The stop of an heir that has reached no masters. It may not take its disk over, so it can write
// nothing, and RowTrust knows of no row. It can still go if its predecessor has closed the disk
// with a row for each copy in the kept pool, and each of those reads well now.
class UnjoinedStop {
 public:
  UnjoinedStop(const Context& context, const Copies& copies, const KeptDisk& disk)
      : context_(context), copies_(copies), disk_(disk) {}

  // The first call after the drives have opened begins the reads.
  bool has_proven_pool();
  // False if the operation was not one of those.
  bool on_done(const DiskCompletion& completion);

 private:
  void list_rows();
  void read_some();

  const Context& context_;
  const Copies& copies_;
  const KeptDisk& disk_;
  std::optional<size_t> unproven_;  // Of the pool's copies.
  std::vector<std::pair<DriveId, DiskRow>> to_read_;
  size_t being_read_ = 0;
};

}  // namespace poolkv::owner
