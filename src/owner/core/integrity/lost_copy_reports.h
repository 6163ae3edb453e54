#pragma once

#include <map>
#include <set>

#include "owner/core/metadata/lookups.h"
#include "owner/core/metadata/shard_writes.h"

namespace poolkv::owner {

// Takes this owner off the records of values that it has no good copy of.
class LostCopyReports {
 public:
  LostCopyReports(Context& context, Copies& copies, Lookups& lookups, ShardWrites& writes)
      : context_(context), copies_(copies), lookups_(lookups), writes_(writes) {}

  // The record has named this owner, whose copy is gone.
  void disown(const protocol::Value& value);
  // Only a mismatch proves that the bytes are gone. After an error the copy stays, to be mended.
  // So it does if a spare row may have the bytes.
  void on_bad_read(DiskCopy& copy, DiskResult result);
  std::vector<WriteId> take_unreadable() { return std::exchange(unreadable_, {}); }
  // Ends the copy on the disk, and disowns the value unless it is in memory too.
  void give_up(DiskCopy& copy);
  // A leader has just sent the record. If it names this owner, there must be a whole copy.
  void on_record(const protocol::Record& record);
  // A peer says that the key's record names this owner. The leader's answer goes to `on_record`.
  // `copy` is kept until then.
  void ask_shard(const Digest& key, Hold copy = {});
  // The disk may have a row of this value that is yet to be read, so no record proves it missing.
  void await_row(WriteId value) { awaited_rows_.insert(value); }
  void stop_awaiting_row(WriteId value);
  void await_no_rows();
  // The records that name this owner for such a row. Until it is read, nobody can count on them.
  const std::map<WriteId, protocol::Record>& unbacked() const { return unbacked_; }
  bool awaits_row(WriteId value) const { return awaited_rows_.contains(value); }
  bool awaits_any_row() const { return !awaited_rows_.empty(); }

  bool is_under_way(WriteId value) const { return under_way_.contains(value); }
  bool is_any_under_way() const { return !under_way_.empty(); }

 private:
  Context& context_;
  Copies& copies_;
  Lookups& lookups_;
  ShardWrites& writes_;
  std::set<WriteId> under_way_;
  std::set<WriteId> awaited_rows_;
  std::map<WriteId, protocol::Record> unbacked_;
  std::vector<WriteId> unreadable_;  // Since the last poll.
};

}  // namespace poolkv::owner
