#pragma once

#include "owner/core/copies/allocation_queue.h"
#include "owner/core/disk/disk_operations.h"
#include "owner/core/disk/disk_window.h"
#include "owner/core/fair_line.h"
#include "owner/core/integrity/lost_copy_reports.h"

namespace poolkv::owner {

// The only way by which bytes leave the disk: into an ordinary copy in the pool, by the id of their
// value. A load takes its room only when its turn has come, so a slow disk does not fill the pool.
// Hosts take turns, so each reader sees progress, and none turns to another disk for the same
// bytes.
class Loader {
 public:
  using Done = std::function<void()>;
  enum class Purpose : uint8_t { kHit, kUpkeep };

  Loader(Context& context, Copies& copies, AllocationQueue& allocations, DiskOperations& operations,
         LostCopyReports& lost_copy_reports)
      : context_(context),
        copies_(copies),
        allocations_(allocations),
        operations_(operations),
        lost_copy_reports_(lost_copy_reports) {}

  // Whether the value's bytes are to come from the disk. No pull may write to its copy then.
  bool is_source_of(WriteId value) const;
  bool is_loading(const Copy& copy) const { return tickets_.contains(copy.slot); }
  // Whether this owner's only copy is on the disk, and cannot be read for now.
  bool is_stranded(const DiskCopy& copy) const;
  // Only if it is the source. Calls `done`, perhaps at once, when the copy is whole or cannot be
  // loaded.
  void load(WriteId value, Incarnation asker, Purpose purpose, Done done);

  void poll();
  bool has_line(DriveId drive) const { return !lanes_[raw(drive)].line.empty(); }

 private:
  struct Load {
    Hold copy;
    DriveId drive{};
    Time deadline;  // For its turn and its room.
    bool is_hit = false;
    std::vector<Done> waiters;
  };

  // Each drive has its own, so that no load waits for another drive.
  struct Lane {
    FairLine<Incarnation> line;
    DiskWindow window;
  };

  void serve(Lane& lane);
  bool can_read(const Copy& copy);
  void read(uint64_t ticket);
  void on_read(const Load& load, DiskCopy& source, DiskResult result);
  void finish(uint64_t ticket);

  Context& context_;
  Copies& copies_;
  AllocationQueue& allocations_;
  DiskOperations& operations_;
  LostCopyReports& lost_copy_reports_;

  std::map<uint64_t, Load> loads_;  // By ticket.
  absl::flat_hash_map<SlotId, uint64_t> tickets_;
  uint64_t last_ticket_ = 0;
  std::vector<Lane> lanes_{context_.drives.size(), Lane{{}, {kLoadDepth, context_}}};
};

}  // namespace poolkv::owner
