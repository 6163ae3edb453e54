#pragma once

#include <functional>

#include "owner/core/owner.h"

namespace poolkv {

// A drive with no bytes: each page only remembers whose it is. It outlives its owners.
class MemoryDrive : public owner::Drive {
 public:
  explicit MemoryDrive(uint64_t bytes) : values_by_page_(bytes / owner::kDiskPageBytes) {}

  // Ends the operations that it has been given. False if there were none, or it hangs.
  bool work_for(owner::Owner& core, owner::DriveId id, Time now);
  // Its owner has ended, and with it all that was under way.
  void detach();
  void cut_power();  // It forgets the rows that were written since its last sync.

  void set_hanging(bool hangs) { hangs_ = hangs; }
  void set_holding_writes(bool holds) { holds_writes_ = holds; }
  void set_time_between_writes(Duration time) { time_between_writes_ = time; }  // In batches.
  void set_holding_syncs(bool holds) { holds_syncs_ = holds; }
  void set_unusable(bool is_unusable) { is_unusable_ = is_unusable; }
  void set_fresh(bool is_fresh) { is_fresh_ = is_fresh; }  // It erases nothing, though.
  void set_full(bool is_full) { is_full_ = is_full; }
  void set_failing(bool fails) { fails_ = fails; }
  void set_unreadable(bool fails_reads) { fails_reads_ = fails_reads; }
  void set_forgetful(bool loses_writes) { loses_writes_ = loses_writes; }  // But not their rows.
  void set_sync_result(owner::DiskResult result) { sync_result_ = result; }
  void spoil_sector(WriteId value) { unreadable_ = value; }  // Until it is written again.
  void spoil_every_sector_of(WriteId value) { never_readable_ = value; }
  void damage(WriteId value) { std::ranges::replace(values_by_page_, value, WriteId{}); }

  owner::DiskLabel& label() { return label_; }
  const std::vector<owner::DiskRow>& rows() const { return rows_; }  // The newest is last.
  const owner::DiskRow* row_of(const Digest& key) const;
  size_t operations_on_pool() const;

  std::string name() const override { return "memory"; }
  uint32_t pages() const override { return values_by_page_.size(); }
  bool is_fresh() const override { return is_fresh_; }
  void open() override { is_opening_ = true; }
  void write(owner::DiskOpId id, const owner::DiskRow& row, Extent from) override;
  void read(owner::DiskOpId id, const owner::DiskRow& row, std::optional<Extent> into) override;
  void sync(owner::DiskOpId id, const owner::DiskLabel& label) override;
  void clear(owner::DiskRowId row) override;
  void abandon(owner::DiskOpId id) override;

 private:
  struct Operation {
    owner::DiskOpId id{};
    bool uses_pool = false;
    std::function<owner::DiskResult()> run;
    bool is_write = false;
    bool is_sync = false;
  };

  std::span<WriteId> values_in(owner::PageRun run) {
    return std::span(values_by_page_).subspan(run.first, run.count);
  }

  std::vector<WriteId> values_by_page_;
  std::vector<owner::DiskRow> rows_;
  std::vector<owner::DiskRowId> unsynced_;
  owner::DiskLabel label_;
  uint64_t syncs_ = 0;
  std::vector<Operation> under_way_;
  WriteId unreadable_;
  WriteId never_readable_;
  Duration time_between_writes_{};
  Time next_writes_;
  bool is_opening_ = false;
  bool hangs_ = false;
  bool holds_writes_ = false;
  bool holds_syncs_ = false;
  bool is_unusable_ = false;
  bool is_fresh_ = false;
  bool is_full_ = false;
  bool fails_ = false;
  bool fails_reads_ = false;
  bool loses_writes_ = false;
  owner::DiskResult sync_result_ = owner::DiskResult::kDone;
};

}  // namespace poolkv
