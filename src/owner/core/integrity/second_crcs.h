#pragma once

#include <deque>
#include <set>

#include "owner/core/disk/disk_tier.h"

namespace poolkv::owner {

// A holder's part in master::CrcMigration: it reads a value from before format 12, and tells the
// shard its second CRC. The copy on the disk counts before that in memory, since its XXH3 shows
// that it has not changed since it was written.
class SecondCrcs {
 public:
  SecondCrcs(Context& context, MasterLinks& links, Copies& copies, Scrubber& scrubber,
             DiskTier& disk, LostCopyReports& lost_copy_reports)
      : context_(context),
        links_(links),
        copies_(copies),
        scrubber_(scrubber),
        disk_(disk),
        lost_copy_reports_(lost_copy_reports) {}

  // The shard repeats the question until it is answered.
  void on_asked(const protocol::AskSecondCrc& question);

 private:
  DiskCopy* row_for(const protocol::AskSecondCrc& question);
  void read_disk();
  void read_memory(const protocol::AskSecondCrc& question);
  bool answer(const protocol::AskSecondCrc& question, std::optional<uint32_t> ieee);

  Context& context_;
  MasterLinks& links_;
  Copies& copies_;
  Scrubber& scrubber_;
  DiskTier& disk_;
  LostCopyReports& lost_copy_reports_;
  std::deque<protocol::AskSecondCrc> disk_line_;
  std::set<WriteId> awaiting_disk_;  // In that line, or being read.
};

}  // namespace poolkv::owner
