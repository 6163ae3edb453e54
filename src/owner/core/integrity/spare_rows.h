#pragma once

#include "owner/core/disk/disk_tier.h"

namespace poolkv::owner {

// Decides between the rows of a value that has several, and never without having seen the bytes. A
// spare ends once the value's copy is good, by RowTrust, and durable. If that
// copy is bad or its drive is lost, a spare that has just been read takes its place.
class SpareRows {
 public:
  SpareRows(const Context& context, Copies& copies, DiskTier& tier)
      : context_(context), copies_(copies), disk_(copies.disk()), tier_(tier) {}

  void poll();

 private:
  bool is_bad(const DiskCopy& row) const;
  bool may_replace(const DiskCopy& spare, const DiskCopy& copy) const;
  // Each is false if it has to wait for a drive that is busy with other checks.
  bool try_settle(DiskCopy& spare);
  bool try_check(DiskCopy& row);
  void on_checked(DiskCopy& row);

  const Context& context_;
  Copies& copies_;
  DiskCopies& disk_;
  DiskTier& tier_;
  DiskCopies::Spare next_;  // Of the lap.
  Time next_lap_;
  std::vector<size_t> checks_ = std::vector<size_t>(context_.drives.size());  // By drive.
};

}  // namespace poolkv::owner
