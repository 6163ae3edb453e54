#pragma once

#include "owner/core/disk/drive.h"
#include "owner/core/masters/master_links.h"

namespace poolkv::owner {

// Decides whether the rows that an heir has found may be claimed. spec/disk.pml checks its rules.
//
// A drive may have the row of a value whose end its owner has heard of: it has forgotten its last
// moments, or it was away. That does no harm unless the masters have forgotten the end too, and
// the owner cannot convict them. Until that is ruled out, the drive is *in doubt*.
//
// A run has forgotten nothing if it has closed any drive, or if the masters have not restarted
// since its last label. So the owner has one doubt for all its drives: it *remembers* every run
// after some earlier one. A drive that was closed by that run or a later one is not in doubt,
// however many runs it has missed. Any other needs masters that have not restarted, or an
// operator's order.
class DiskDoubt {
 public:
  DiskDoubt(const LocalState& state, const MasterLinks& links, size_t drives)
      : state_(state), links_(links), drives_(drives) {}

  // `is_told`: the masters were told of the commits in that label before they served this run.
  void on_found(DriveId drive, const DiskLabel& label, bool is_told);
  void review(const protocol::KeptPool& pool);

  bool doubts(DriveId drive) const { return !drives_[raw(drive)].is_vouched_for; }
  // What this run's labels may promise. Nothing, if it has heard of an end but of no commit since.
  std::optional<Incarnation> remembers_after() const;

 private:
  struct One {
    Incarnation writer{};
    Incarnation remembers_after{};
    std::vector<protocol::MasterRun> master_runs;
    bool is_closed = false;
    bool is_told = false;
    bool is_vouched_for = false;
  };

  const LocalState& state_;
  const MasterLinks& links_;
  std::vector<One> drives_;
  std::optional<Incarnation> remembers_after_;
};

}  // namespace poolkv::owner
