// A copy of a master's disk has the master's id. Raft counts each id once, so if both run, each
// could complete a quorum. Masters therefore heed only the latest run of each id, and three rules
// make sure that every quorum has a member that knows of it:
//
// - What a master knows goes ahead of every message that it sends afterwards (see Peers).
// - It also goes into the log, ahead of every later vote and acknowledgement.
// - A run is told where a voter stands only once that voter's table is on disk.
//
// A run gets its floor from a quorum that does not include it, or from all the voters. So from then
// on no earlier run can be part of a quorum.
#pragma once

#include <map>

#include "consensus/recovery/run.h"
#include "consensus/storage/log.h"

namespace poolkv::consensus {

// The latest run of each master that this one has heard of.
class RunTable {
 public:
  explicit RunTable(Log& log) : log_(log) {}

  RunId latest(MasterId master) const;  // Zero if none is known.
  std::vector<Run> all() const;
  uint64_t version() const { return version_; }  // Rises with every change.

  // The run must be later than the one that is known. Call `write` afterwards.
  void add(const Run& run);
  // Also before the log is trimmed, which frees the place of the earlier copy.
  void write();

  // A stalled disk counts as one of those that may lose anything, and is not waited for.
  bool awaits_disk() const { return !is_durable() && !log_.is_stalled(); }
  // Where in the log the latest durable copy starts.
  Position needs_from() const { return is_durable() ? latest_copy_ : durable_copy_; }

 private:
  bool is_durable() const { return log_.durable() >= written_; }

  Log& log_;
  std::map<MasterId, RunId> runs_;
  uint64_t version_ = 0;
  Position durable_copy_ = 0;
  Position latest_copy_ = 0;
  Position written_ = 0;
};

}  // namespace poolkv::consensus
