#pragma once

#include <functional>
#include <map>

#include "owner/core/disk/disk_copies.h"
#include "owner/core/disk/drive_health.h"
#include "owner/core/disk/read_evidence.h"
#include "owner/core/disk/unsynced_writes.h"

namespace poolkv::owner {

// What one drive is doing, and how well. It sees to it that nobody waits long for one that hangs.
class DriveOperations {
 public:
  // The result is empty if a write or a load was overdue. Either way it has done with the pool. A
  // check keeps nobody waiting, so it has its result however late. The copy may have ended
  // meanwhile, but its row has not been used again.
  using Done = std::function<void(DiskCopy&, std::optional<DiskResult>)>;

  DriveOperations(Context& context, DiskCopies& disk, DriveId id)
      : context_(context), disk_(disk), id_(id), drive_(*context.drives[raw(id)]) {}

  // One of these ends the opening.
  void begin();
  void give_up() { state_ = protocol::DiskState::kUnusable; }

  // Neither calls `done` at once. A write ends its copy unless it succeeds and `done` saves that.
  void write(DiskCopy& copy, Extent from, Done done);
  void read(DiskCopy& copy, std::optional<Extent> into, Done done);
  void sync(const DiskLabel& label);
  // False if the operation was a sync.
  bool on_done(const DiskCompletion& completion);

  // A drive is blamed for the time that it ails only while another is fit.
  void poll(bool is_any_drive_fit);

  DriveHealth health() const;
  bool is_lost() const;
  protocol::DiskState state() const;  // For the operator.
  UnsyncedWrites& unsynced() { return unsynced_; }
  const UnsyncedWrites& unsynced() const { return unsynced_; }
  ReadEvidence& evidence() { return evidence_; }
  const ReadEvidence& evidence() const { return evidence_; }
  DiskResult latest_sync() const { return latest_sync_; }
  // While an overdue operation has not ended, nothing should begin that can wait.
  bool takes_work() const { return state_ == protocol::DiskState::kWorking && overdue_ == 0; }
  // A drive may be far behind with its writes, and still read well.
  bool takes_loads() const;
  // True once for each stall that a write has begun. Only a read can show whether the drive hangs.
  bool take_wish_for_read() { return std::exchange(wants_read_, false); }
  bool has_failed_latest_read() const { return reads_fail_since_.has_value(); }
  // Whether a good read of the row would show that the drive works. An empty value touches no page,
  // so it speaks only for a drive that has no others.
  bool is_tested_by(const DiskCopy& row) const;
  // For long, its reads have only hung or failed.
  bool is_unreadable() const;
  // Whether a value that came now could be expected to reach the disk.
  bool can_write() const;
  // Whether a row that was written now would soon be durable.
  bool can_sync() const { return can_write() && unsynced_.are_trusted() && !is_sync_overdue(); }
  // Whether nothing is wrong with it at the moment.
  bool is_fit() const { return can_sync() && !is_lost(); }
  bool has_trouble_syncing() const {
    return latest_sync_ != DiskResult::kDone || is_sync_overdue();
  }
  bool has_long_not_synced() const;
  bool are_syncs_slow() const;
  Time last_mishap() const { return last_mishap_; }
  uint64_t finished_writes() const { return finished_writes_; }
  uint64_t errors() const { return errors_; }

 private:
  enum class Kind : uint8_t { kWrite, kLoad, kCheck, kSync };

  struct Operation {
    DiskSlot slot{};
    Kind kind{};
    Done done;  // Empty once it has been called.
    Alarms::Handle timeout;
    bool is_overdue = false;
  };

  bool are_reads_stalled() const;
  bool is_sync_overdue() const;
  DiskOpId add(DiskCopy& copy, Kind kind, Done done);
  void on_overdue(DiskOpId id);
  void tell(Operation& operation, std::optional<DiskResult> result);
  void count(Kind kind, uint32_t size, DiskResult result);

  Context& context_;
  DiskCopies& disk_;
  const DriveId id_;
  Drive& drive_;
  protocol::DiskState state_ = protocol::DiskState::kOpening;  // Leaving stalls and errors aside.
  std::map<DiskOpId, Operation> under_way_;
  DiskOpId last_id_{};  // Zero is left for the label's syncs, of which there is one at a time.
  UnsyncedWrites unsynced_;
  ReadEvidence evidence_;
  std::optional<Time> syncing_since_;
  std::optional<Time> unsynced_since_;  // When the first sync after the last good one began.
  DiskResult latest_sync_ = DiskResult::kDone;
  Duration latest_sync_took_{};
  uint64_t finished_writes_ = 0;
  uint64_t errors_ = 0;
  uint64_t bytes_under_way_ = 0;
  size_t overdue_ = 0;
  size_t overdue_reads_ = 0;  // Among those.
  bool wants_read_ = false;
  Time silent_since_;  // The start of the stall, or the latest result since.
  Time fails_until_;
  std::optional<Time> reads_fail_since_;  // With no success since.
  bool has_failed_latest_write_ = false;
  Time last_mishap_ = Time::min();  // When a write last failed, or an overdue operation ended.
  Time polled_at_;
  Time ailed_at_;
  Duration ailed_for_{};  // Since it was last well for `kDiskFailsFor`.
};

}  // namespace poolkv::owner
