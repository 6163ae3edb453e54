#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "owner/core/context.h"
#include "owner/core/disk/page_allocator.h"
#include "owner/space/slot_queues.h"

namespace poolkv::owner {

enum class DiskStage : uint8_t {
  // These count towards R. Victims are taken from the first two, in this order.
  kSavedLongAgo,  // By an earlier run.
  kSaved,
  kEvicting,
  kPinned,
  // These do not yet.
  kWriting,
  kUndecided,   // Written at a planned stop, in case its put has been committed.
  kFound,       // An earlier run has left its row.
  kChecking,    // Its bytes are being read.
  kReclaiming,  // They were good, and its shard has been asked.
  // Nothing can find these.
  kEnded,  // Its pages are free once the disk has done with them.
  kFree,
};

// One value's bytes on this owner's disk.
struct DiskCopy {
  DiskEntry entry;
  Time since;                    // When it entered its stage.
  protocol::LastUse last_use{};  // As of when it left memory.
  uint16_t operations = 0;
  DiskStage stage = DiskStage::kFree;

  bool is_saved() const { return stage <= DiskStage::kPinned; }
  uint32_t pages() const { return pages_for(entry.value.size); }
};

// Every copy on this owner's disk, in the order of their last uses. Without a disk it stays empty.
//
// These copies have no grants, and are not audited after a failover: they are only ever asked for
// by the id of their value, which names its bytes for good. One that has missed its revocation
// merely takes up room until it is the oldest.
class DiskCopies {
 public:
  explicit DiskCopies(Context& context);

  uint32_t pages() const { return pages_; }
  uint32_t free_pages() const { return allocator_.free_pages(); }
  uint64_t pages_in(DiskStage stage) const { return totals_[raw(stage)].pages; }
  size_t count(DiskStage stage) const { return totals_[raw(stage)].count; }
  uint64_t saved_bytes() const { return saved_bytes_; }
  size_t saved_count() const;
  const std::deque<DiskCopy>& by_row() const { return copies_; }

  // Each of these gives null if there is no such copy.
  DiskCopy* find(WriteId value);
  DiskCopy* find(const Digest& key);
  DiskCopy* oldest(DiskStage stage);
  DiskCopy& at(SlotId row) { return copies_[raw(row)]; }
  bool is_saved(WriteId value) const;

  // At the start, the rows that the disk has. False if one is damaged or clashes with an earlier
  // one.
  void expect_rows(size_t count);
  bool add_found(DiskEntry entry);
  // Pages and a row for a write. Null if there is no room now.
  DiskCopy* add(const protocol::Value& value);

  // It becomes the newest of that stage, or the oldest.
  void set_stage(DiskCopy& copy, DiskStage stage, bool as_oldest = false);
  // The key was read, on this host or any other.
  void touch(const Digest& key);
  // Takes in what the shard's leader has just said of a value.
  void apply_record(const protocol::Record& record);
  void end(DiskCopy& copy);
  void end(WriteId value);
  void end_operation(DiskCopy& copy);

 private:
  static constexpr size_t kStages = raw(DiskStage::kFree) + 1;

  struct Total {
    size_t count = 0;
    uint64_t pages = 0;
  };

  void add_rows_up_to(SlotId row);
  void fill(DiskEntry entry, DiskStage stage);
  void enter(DiskCopy& copy, DiskStage stage, bool as_oldest);
  void leave(const DiskCopy& copy);
  void free_if_idle(DiskCopy& copy);

  Context& context_;
  uint32_t pages_;
  PageAllocator allocator_{pages_};
  std::deque<DiskCopy> copies_;  // By row.
  SlotQueues stages_{kStages};
  std::array<Total, kStages> totals_{};
  uint64_t saved_bytes_ = 0;
  absl::flat_hash_map<WriteId, SlotId> by_value_;
  absl::flat_hash_map<Digest, SlotId> by_key_;  // The latest to be written.
};

}  // namespace poolkv::owner
