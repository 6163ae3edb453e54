// What one master knows to be in a group's true history. A log that lacks any of that is either
// behind or false, and in neither case can it rightly be elected. So to refuse it never stops a
// sound group. spec/witness.pml checks the rules that rest on this.
#pragma once

#include <map>
#include <optional>

#include "consensus/raft/entry.h"
#include "consensus/recovery/commit_history.h"

namespace poolkv::consensus {

// What a replica has applied.
struct Past {
  EntryId applied;
  TermSpan term_span;   // The newest.
  uint64_t branch = 0;  // It changes when another history takes this one's place.
};

class Witness {
 public:
  bool accepts(const MembershipHistory& membership_history) const;
  // Both it and this disk have committed changes that the other lacks, and the owners know its.
  bool is_supplanted_by(const MembershipHistory& membership_history) const;

  // The history on this master's own disk, or on another's, and how far that one has applied it.
  void remember(const MembershipHistory& membership_history, LogIndex applied);
  void hear(const MembershipHistory& membership_history, LogIndex applied);
  // Replaces what the owners have said before.
  void take_owners_word(std::vector<ObservedCommit> observed_commits);
  const std::vector<ObservedCommit>& owners_word() const { return owners_; }
  // Of those that the owners have heard. One so far beyond `own` that it could pass for a reset's
  // does not count.
  Term highest_term_near(Term own) const;

  void hear(MasterId master, const Past& past) { pasts_[master] = past; }
  std::optional<Past> past_of(MasterId master) const;

  // It has just heard of a new run of that master.
  void meet(MasterId master) { pasts_.erase(master); }

 private:
  bool satisfies_owners(const MembershipHistory& membership_history) const;

  ChangeId own_;
  MembershipHistory own_in_;
  ChangeId heard_;
  MembershipHistory heard_in_;
  std::vector<ObservedCommit> owners_;
  std::map<MasterId, Past> pasts_;
};

}  // namespace poolkv::consensus
