#pragma once

#include "owner/core/disk/disk_operations.h"
#include "owner/core/write/shard_writes.h"

namespace poolkv::owner {

// Takes back the copies that earlier runs have left on the disk: it checks each one's bytes, and
// has its shard put this incarnation in the record.
//
// Those that a reader wants come first. Otherwise it works from both ends at once, since the newest
// will be wanted soonest, and new writes need the room of the oldest.
class Recovery {
 public:
  Recovery(Context& context, const MasterLinks& links, DiskCopies& disk, DiskOperations& operations,
           ShardWrites& writes)
      : context_(context), links_(links), disk_(disk), operations_(operations), writes_(writes) {}

  void on_opened(std::optional<std::vector<DiskEntry>> rows);
  // Somebody has looked the key up.
  void on_wanted(const Digest& key);
  // A leader has just sent the record.
  void on_record(const protocol::Record& record);
  void poll();

  // Whether all the rows are known, so that the other pages can be written.
  bool is_open() const { return phase_ == Phase::kReclaiming || phase_ == Phase::kOver; }
  bool is_unusable() const { return phase_ == Phase::kUnusable; }
  // Whether the masters should go on waiting for this owner's copies.
  bool is_awaited() const { return phase_ < Phase::kOver; }
  // Whether they should repair them meanwhile.
  bool is_overdue() const;
  size_t unreclaimed() const;

 private:
  enum class Phase : uint8_t { kUnregistered, kOpening, kListing, kReclaiming, kOver, kUnusable };
  enum class Age : uint8_t { kOld, kNew, kWanted };

  struct Candidate {
    SlotId row{};
    Age age{};
  };

  struct Attempt {
    Age age{};
    Alarms::Handle overdue;
  };

  void list_rows();
  static std::deque<Candidate> from_both_ends(const std::deque<Candidate>& newest_first);
  void start_some();
  void check(DiskCopy& copy, Age age);
  void reclaim(DiskCopy& copy);

  Context& context_;
  const MasterLinks& links_;
  DiskCopies& disk_;
  DiskOperations& operations_;
  ShardWrites& writes_;

  Phase phase_ = Phase::kUnregistered;
  Time began_;
  Time last_unstalled_;
  Time last_fully_leased_;
  std::vector<DiskEntry> unlisted_;  // The newest last.
  Alarms::Handle wake_up_;

  std::deque<Candidate> line_;  // Some may have ended, or been wanted, since.
  std::deque<Candidate> wanted_;
  absl::flat_hash_map<WriteId, Attempt> attempts_;
  DiskLane lane_{kCheckWindow, context_.identity.pool_bytes};
};

}  // namespace poolkv::owner
