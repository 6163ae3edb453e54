#pragma once

#include "owner/core/disk/disk_copies.h"

namespace poolkv::owner {

// What this run has seen of one drive's rows. Until the drive gives an error, a write proves a row
// as well as a read does. From then on only a later read proves one, and after each further error
// some read must show that the drive still works at all.
class ReadEvidence {
 public:
  void on_written(DiskCopy& row) const { row.proven_in = has_erred() ? Round{} : round_; }
  void on_read(DiskCopy& row) const { row.proven_in = round_; }
  void on_good_read() {  // One that shows that the drive works.
    wants_probe_ = false;
    was_latest_read_bad_ = false;
  }
  void on_bad_read() { was_latest_read_bad_ = true; }  // It has failed, or given wrong bytes.
  void on_error() {
    round_ = std::max(round_, kAfterError);
    wants_probe_ = true;
  }
  // If the drive has ever erred, it may have gone worse since. So every row must be read anew.
  void forget_reads() { round_ = has_erred() ? kLast : round_; }

  bool has_erred() const { return round_ != kBeforeError; }
  bool wants_probe() const { return wants_probe_; }
  bool was_latest_read_bad() const { return was_latest_read_bad_; }
  bool proves(const DiskCopy& row) const { return row.proven_in == round_ && !wants_probe_; }

 private:
  using Round = DiskCopy::Round;

  static constexpr Round kBeforeError{1};
  static constexpr Round kAfterError{2};
  static constexpr Round kLast{3};

  Round round_ = kBeforeError;
  bool wants_probe_ = false;
  bool was_latest_read_bad_ = false;
};

}  // namespace poolkv::owner
