#pragma once

#include <algorithm>

#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

// Counts one kind of the drive's work against its depth.
class DiskWindow {
 public:
  DiskWindow(DiskDepth depth, uint64_t pool_bytes)
      : limit_{depth.operations, std::min(depth.bytes, pool_bytes / kPoolPerDiskWindow)} {}

  size_t operations() const { return used_.operations; }
  bool has_room() const {
    return used_.operations < limit_.operations && used_.bytes < limit_.bytes;
  }
  void enter(uint32_t bytes) { used_ = {used_.operations + 1, used_.bytes + bytes}; }
  void leave(uint32_t bytes) { used_ = {used_.operations - 1, used_.bytes - bytes}; }

 private:
  DiskDepth limit_;
  DiskDepth used_;
};

}  // namespace poolkv::owner
