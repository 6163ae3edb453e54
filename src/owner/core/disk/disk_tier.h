#pragma once

#include "owner/core/disk/disk_scrubber.h"
#include "owner/core/disk/recovery.h"
#include "owner/core/disk/write_behind.h"

namespace poolkv::owner {

// All that an owner does with its disk in the background. docs/disk.md explains it.
class DiskTier {
 public:
  DiskTier(Context& context, MasterLinks& links, DiskCopies& disk, DiskOperations& operations,
           Copies& copies, Lookups& lookups, ShardWrites& writes, Disowns& disowns,
           Scrubber& scrubber)
      : context_(context),
        disk_(disk),
        operations_(operations),
        copies_(copies),
        memory_scrubber_(scrubber),
        recovery_(context, links, disk, operations, writes),
        evictor_(context, links, disk, copies),
        write_behind_(context, disk, operations, copies, evictor_, scrubber),
        scrubber_(context, disk, operations, lookups, disowns) {}

  void set_write_limit(uint64_t bytes_per_second) { write_behind_.set_limit(bytes_per_second); }

  void on_opened(std::optional<std::vector<DiskEntry>> rows) {
    recovery_.on_opened(std::move(rows));
  }
  // What the shards' leaders say.
  void on_record(const protocol::Record& record);
  void on_touch(const Digest& key);
  void on_spared(WriteId value) { evictor_.on_spared(value); }
  void on_released(WriteId value);
  void on_revoked(WriteId value) { disk_.end(value); }

  // A repair has just ended. No other should begin while its copy waits for the disk.
  void on_repaired(Hold copy);
  bool holds_up_repairs() const { return write_behind_.has_repaired_waiting(); }

  void poll();
  // Before a planned stop: queues what is only in memory.
  void write_out();
  // Whether that is worth waiting for.
  bool may_write() const;
  // Whether the next run can be expected to find the value.
  bool keeps(WriteId value) const { return disk_.is_saved(value) && !operations_.is_stalled(); }
  protocol::DiskReport report() const;

 private:
  protocol::DiskState state() const;

  Context& context_;
  DiskCopies& disk_;
  DiskOperations& operations_;
  Copies& copies_;
  const Scrubber& memory_scrubber_;
  Recovery recovery_;
  DiskEvictor evictor_;
  WriteBehind write_behind_;
  DiskScrubber scrubber_;
};

}  // namespace poolkv::owner
