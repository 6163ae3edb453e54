// What the master sees of recovery from lost, old and copied disks. No lookup calls it: a replica
// that is in doubt does not lead or vouch, and that is all that the rest needs to know.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "consensus/recovery/commit_history.h"
#include "consensus/recovery/membership_history.h"
#include "consensus/recovery/roll_call.h"
#include "consensus/recovery/stoppage.h"

namespace poolkv::consensus {

// The operator's word that some masters and owners are gone for good, unless they answer.
struct RecoveryOrder {
  std::vector<MasterId> gone;   // Any disk of each name.
  std::vector<MasterId> heard;  // These must answer, since they may know of other voters.
  std::vector<std::string> owners;
};

class Recovery {
 public:
  virtual ~Recovery() = default;

  // As far as the replica here has applied. Empty if there is none.
  virtual MembershipHistory membership_history(GroupId group) const = 0;
  virtual CommitHistory commit_history(GroupId group) const = 0;  // Likewise, but only its latest.
  // Whether a history has every change id and every entry that this master knows to be committed.
  virtual bool believes(GroupId group, const MembershipHistory& membership_history,
                        const CommitHistory& commit_history) const = 0;
  // All that callers now say they have seen. From the next poll on, a log that lacks any of it
  // neither leads nor vouches for its state.
  virtual void witness(GroupId group, std::vector<ObservedCommit> observed_commits) = 0;
  // Whether the log here has all of that. True if there is none.
  virtual bool bears_out(GroupId group, const ObservedCommit& observed_commit) const = 0;
  // Whether it lacks some of that, and has no later change of members to show that it was false.
  virtual bool lacks(GroupId group, const ObservedCommit& observed_commit) const = 0;
  // The log here lacks what some witness has seen. It may only be behind, or be a backup's.
  virtual bool is_in_doubt(GroupId group) const = 0;

  // The root has committed that other disks succeed these.
  virtual void retire(const std::vector<MasterId>& disks) = 0;
  // All that this master has heard of, itself included.
  virtual std::vector<MasterId> retired() const = 0;
  // The disk that should have this master's name instead: another one answers at the name's
  // address, and is not retired.
  virtual std::optional<MasterId> successor_of(MasterId master) const = 0;

  // For the roll call. What the owners that are present have seen must have been told first.
  virtual void take_attendance(const Attendance& attendance) = 0;
  // The replicas that are rejoining now need not hear from the masters that are gone, once every
  // master that is linked to this one has answered.
  virtual void excuse(RecoveryOrder recovery_order) = 0;
  virtual Stoppage stoppage(Time now) const = 0;
};

}  // namespace poolkv::consensus
