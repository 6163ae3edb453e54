#pragma once

#include <algorithm>

#include "owner/core/context.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

// Counts one kind of one drive's work against its depth.
class DiskWindow {
 public:
  // The drives share the part of the pool that such work may hold.
  DiskWindow(DiskDepth depth, const Context& context)
      : limit_{depth.operations,
               std::min(depth.bytes, context.identity.pool_bytes / kPoolPerDiskWindow /
                                         std::max<size_t>(context.drives.size(), 1))} {}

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
