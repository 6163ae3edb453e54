#pragma once

#include "owner/core/disk/drive.h"

namespace poolkv::owner {

// The runs that have written a disk, each with the mark at which it left it. It tells whether the
// disk has what was once synced up to some mark, though later runs have signed its label since.
//
// It accounts for all runs before its first. So a label can drop the earlier runs once the masters
// have shown that none of them has gone further elsewhere.
class Lineage {
 public:
  Lineage() = default;  // That of a blank disk, which accounts for no run.
  Lineage(const DiskLabel& label, uint64_t syncs);

  bool covers(protocol::DiskMark mark) const;
  // Afterwards it covers what either did.
  void merge(const Lineage& other);
  const std::vector<protocol::DiskMark>& marks() const { return marks_; }

 private:
  std::vector<protocol::DiskMark> marks_{protocol::DiskMark{}};  // The earliest first.
};

}  // namespace poolkv::owner
