// Masters that have all restarted cannot tell their disks from backups, so they never take silence
// for consent. A replica takes a floor from a census only when all of these hold:
//
// - Disks. Every voter has answered, on its own disk or on another at its address, and most are
//   intact. That is the census itself: see census.h.
// - Owners. Of those that this master's root lists, most have checked in, or half with most of the
//   live ones. Or else most of the group's voters have floors already, which the best log reaches.
//   They may still need this replica's log, and owners cannot find a master that has just moved.
//   One abstains while its disk, or most of the masters that it lists, may know better.
// - Strangers. Every name on this master's command line is known to its disk, or is linked. One old
//   disk could otherwise be all that is left of a smaller fleet. Floors excuse this clause too.
// - Entries. No linked owner has seen an entry beyond the best log heard, in any group of this
//   master that lacks a floor. One group that has gone back in time shows that the disk has.
//   Nor is a floor replaced against an owner's word.
//
// HDFS's safe mode is the model. See journal/roll-call.md.
#pragma once

#include <set>
#include <span>
#include <string>

#include "consensus/raft/entry.h"
#include "consensus/recovery/commit_history.h"

namespace poolkv::consensus {

// Of the owners that the root lists. They count by name, so that a power cut heals by itself.
struct Attendance {
  size_t present = 0;
  std::vector<std::string> missing;
  std::vector<std::string> silent;  // Missing too, but they were so before the restart.
  size_t present_and_live = 0;
  bool lacks_strangers = false;
};

bool has_seen_beyond(const std::vector<ObservedCommit>& observed_commits, EntryId best);

// The clauses that all of a master's groups share.
class RollCall {
 public:
  void take(const Attendance& attendance);
  void excuse(const std::vector<std::string>& owners);
  void set_lacks_seen_entries(bool lacks) { lacks_seen_entries_ = lacks; }

  // Those whose check-ins would help. Empty once enough have come.
  std::span<const std::string> awaited_owners() const;
  bool awaits_strangers() const { return awaits_strangers_; }
  bool allows_floor(bool most_voters_have_floors = false) const;

 private:
  void drop_the_excused();

  size_t present_ = 0;
  bool wins_a_tie_ = false;
  std::vector<std::string> absent_;
  std::set<std::string> excused_;
  bool awaits_strangers_ = false;
  bool lacks_seen_entries_ = false;
};

}  // namespace poolkv::consensus
