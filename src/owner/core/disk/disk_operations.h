#pragma once

#include <functional>
#include <map>

#include "owner/core/disk/disk_copies.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

// Counts one kind of work against its window.
class DiskLane {
 public:
  DiskLane(DiskWindow window, uint64_t pool_bytes)
      : limit_{window.operations, std::min(window.bytes, pool_bytes / kPoolPerDiskWindow)} {}

  bool is_idle() const { return used_.operations == 0; }
  bool has_room() const {
    return is_idle() || (used_.operations < limit_.operations && used_.bytes < limit_.bytes);
  }
  void enter(uint32_t bytes) { used_ = {used_.operations + 1, used_.bytes + bytes}; }
  void leave(uint32_t bytes) { used_ = {used_.operations - 1, used_.bytes - bytes}; }

 private:
  DiskWindow limit_;
  DiskWindow used_;
};

// What the disk is doing. It sees to it that nobody waits long for a disk that hangs.
class DiskOperations {
 public:
  // The result is empty if a write or a load was overdue. Either way it has done with the pool. A
  // check keeps nobody waiting, so it has its result however late. The copy may have ended
  // meanwhile, but its row has not been used again.
  using Done = std::function<void(DiskCopy&, std::optional<DiskResult>)>;

  DiskOperations(Context& context, DiskCopies& copies) : context_(context), copies_(copies) {}

  // Neither calls `done` at once.
  void write(DiskCopy& copy, Extent from, Done done);
  void read(DiskCopy& copy, std::optional<Extent> into, Done done);
  void on_done(DiskOpId id, DiskResult result);

  // While an overdue operation has not ended, no other should begin.
  bool is_stalled() const { return overdue_ > 0; }
  bool is_failing() const { return context_.now < failing_until_; }

 private:
  enum class Kind : uint8_t { kWrite, kLoad, kCheck };

  struct Operation {
    SlotId row{};
    Kind kind{};
    Done done;  // Empty once it has been called.
    Alarms::Handle timeout;
    bool is_overdue = false;
  };

  DiskOpId begin(DiskCopy& copy, Kind kind, Done done);
  void on_overdue(DiskOpId id);

  Context& context_;
  DiskCopies& copies_;
  std::map<DiskOpId, Operation> under_way_;
  DiskOpId last_id_{};
  uint64_t bytes_under_way_ = 0;
  size_t overdue_ = 0;
  Time failing_until_;
};

}  // namespace poolkv::owner
