#pragma once

#include "owner/core/reclaim/kept_disk.h"

namespace poolkv::owner {

// A stop that leaves the pool to a successor, and so moves nothing. To be killed at any step of it
// is as safe: the steps only spare other hosts a wait, and the masters a repair. But it waits for
// as long as the root has not heard of the pool, since a successor would have to drop that.
class Restart {
 public:
  Restart(const Context& context, Fleet& fleet, const DiskTier& tier, KeptDisk& disk)
      : context_(context), fleet_(fleet), tier_(tier), disk_(disk) {}

  // False if no successor could reclaim the pool, or some copy on the disk. The owner must then
  // drain. The closing sync may be the first to show that, so call it until the owner stops.
  [[nodiscard]] bool announce();
  void call_off();
  bool is_announced() const { return stage_ != Stage::kServing; }
  void step();
  bool may_stop(Time now) const;

 private:
  enum class Stage : uint8_t { kServing, kAnnounced, kCommitted, kResigned };

  const Context& context_;
  Fleet& fleet_;
  const DiskTier& tier_;
  KeptDisk& disk_;
  Stage stage_ = Stage::kServing;
  Time until_;  // When the stage ends.
};

}  // namespace poolkv::owner
