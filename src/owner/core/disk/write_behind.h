#pragma once

#include <absl/container/flat_hash_set.h>

#include "owner/core/disk/disk_evictor.h"
#include "owner/core/disk/disk_operations.h"
#include "owner/core/repair/scrubber.h"

namespace poolkv::owner {

// Writes saved copies to the disk while they are still young, so that they can later leave memory
// at once. Only repairs wait for it: a value that it has not written is evicted as without a disk.
//
// A value outlives memory only if all its holders have written it, and is of use only with the
// rest of its chain. So when not all can be written, each chain has a *lot*, which is the same on
// every owner, and those with the highest lots are skipped.
class WriteBehind {
 public:
  WriteBehind(Context& context, DiskCopies& disk, DiskOperations& operations, Copies& copies,
              DiskEvictor& evictor, Scrubber& scrubber)
      : context_(context),
        disk_(disk),
        operations_(operations),
        copies_(copies),
        evictor_(evictor),
        scrubber_(scrubber) {}

  // In bytes a second. Zero is no limit.
  void set_limit(uint64_t limit) { limit_ = static_cast<double>(limit); }
  // Queues those that are worth writing.
  void admit(const std::vector<Copies::Offer>& offers);
  // Its eviction would end a value that is safe on another disk. So it is written first, whatever
  // the limit, and stays in memory until then.
  void admit_repaired(Hold copy);
  // Before a stop: queues every copy that is saved or may be, whatever the limit.
  void admit_all();
  void offer_some_pins();
  void write_some();

  bool has_repaired_waiting() const { return !repaired_.empty(); }
  bool is_idle() const { return line_.empty() && repaired_.empty() && lane_.is_idle(); }
  bool is_stopping() const { return is_stopping_; }
  // Whether a copy has found no room since `admit_all`.
  bool lacks_room() const { return lacks_room_; }

 private:
  struct Queued {
    WriteId value;
    uint32_t size = 0;
  };

  // A write has just failed.
  bool is_paused() const { return context_.now < paused_until_; }
  // The share of the lots that can be written now.
  double admitted_share() const;
  bool needs_writing(WriteId value) const;
  bool is_undecided(WriteId value) const;
  void queue(const protocol::Value& value);
  // False if it has to wait for room.
  bool try_write(WriteId value);
  void on_written(Copy& source, DiskCopy& copy, std::optional<DiskResult> result);

  Context& context_;
  DiskCopies& disk_;
  DiskOperations& operations_;
  Copies& copies_;
  DiskEvictor& evictor_;
  Scrubber& scrubber_;

  double limit_ = 0;
  double debt_ = 0;  // The bytes that have been admitted ahead of the limit.
  Time debt_as_of_;

  std::deque<Queued> line_;
  std::deque<Hold> repaired_;
  absl::flat_hash_set<WriteId> queued_;  // In either.
  uint64_t queued_bytes_ = 0;
  DiskLane lane_{kWriteBehindWindow, context_.identity.pool_bytes};
  Time paused_until_;
  bool is_stopping_ = false;
  bool lacks_room_ = false;

  size_t next_slot_ = 0;  // Of the lap that looks for unwritten pins.
  Time lap_resumes_;
};

}  // namespace poolkv::owner
