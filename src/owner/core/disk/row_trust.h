#pragma once

#include <absl/container/flat_hash_set.h>

#include "owner/core/disk/disk_operations.h"
#include "owner/core/disk/disk_scrubber.h"

namespace poolkv::owner {

// The one judge of whether a row can be counted on. Whoever is about to give up another good copy
// for a row's sake asks here: a stop, a read-back for another holder, a handover, and the end of a
// spare. It also makes the reads that turn an unproven row into a good one.
//
// The pool's eviction does not ask. A refusal there would end the value at its other holders too.
class RowTrust {
 public:
  enum class Verdict : uint8_t {
    kBad,       // Its latest read has failed, or its drive is lost.
    kUnproven,  // An earlier run has left it, or its drive has erred. See ReadEvidence.
    kGood,
  };

  RowTrust(DiskCopies& disk, DiskOperations& drives, std::deque<DiskScrubber>& scrubbers)
      : disk_(disk), drives_(drives), scrubbers_(scrubbers) {}

  Verdict judge(const DiskCopy& row) const;
  // Whether the value has a good row, which is saved or awaits its write's commit.
  bool counts(WriteId value) const;
  // Whether no power cut could take that row either.
  bool counts_durably(WriteId value) const;
  // Whether the next run would find the row as it is, be that good or bad.
  bool outlasts_run(const DiskCopy& row) const;

  // Has the value's row read soon, if it is unproven.
  void prove(WriteId value);
  // A stop relies on no read that came before it, of a drive that has ever erred.
  void prepare_to_stop();
  // It changes whenever a row comes to count. A drive that loses its writes finishes them for ever,
  // so those are no progress.
  uint64_t progress() const;

 private:
  struct Lane {
    std::deque<WriteId> line;
    size_t being_read = 0;
  };

  bool is_worth_reading(WriteId value) const;
  void read_next(Lane& lane);

  DiskCopies& disk_;
  DiskOperations& drives_;
  std::deque<DiskScrubber>& scrubbers_;  // By drive, like the lanes.
  std::array<Lane, kMostDrives> lanes_;
  absl::flat_hash_set<WriteId> wanted_;  // Those in line, and those being read.
  uint64_t proofs_ = 0;
};

}  // namespace poolkv::owner
