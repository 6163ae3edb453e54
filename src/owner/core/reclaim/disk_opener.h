#pragma once

#include "owner/core/disk/disk_tier.h"

namespace poolkv::owner {

// Makes the disk this run's own. It empties it, by giving it a new label.
class DiskOpener {
 public:
  DiskOpener(Context& context, DiskTier& disk) : context_(context), disk_(disk) {}

  void poll();
  void on_opened(std::optional<DiskContents> contents);
  void on_synced(DiskResult result);

 private:
  Context& context_;
  DiskTier& disk_;
  bool has_asked_ = false;
};

}  // namespace poolkv::owner
