// What follows from the logs of a group's masters, when the group has no leader. Masters that
// rejoin and the operator's tool come to the same verdict, since both call this.
#pragma once

#include <functional>
#include <map>

#include "consensus/raft/entry.h"
#include "consensus/recovery/commit_history.h"
#include "consensus/recovery/membership_history.h"

namespace poolkv::consensus {

// What one master knows of a group. All zero if it knows nothing.
struct LogSummary {
  Term term{};
  EntryId last;
  EntryId applied;
  std::vector<MasterId> voters;          // As far as it has applied.
  std::vector<MasterId> next_voters;     // Once it has applied the rest.
  bool can_campaign = false;             // It is one of `voters`.
  bool is_intact = false;                // False if it has no state, or one from before a reset.
  MembershipHistory membership_history;  // Of the whole log.
  TermSpan term_span;                    // The newest in the whole log, if that is intact.
  bool is_outdated = false;  // Its membership history lacks a change id which some witness knows.
  bool is_behind = false;    // It lacks an entry that an owner has seen committed.
  std::vector<MasterId> voters_ahead;  // Unused. Only release 0.1 fills it.
};

using Logs = std::map<MasterId, LogSummary>;

struct Census {
  // The highest term, and the best log that could be elected.
  Term term{};
  EntryId last;
  MembershipHistory membership_history;
  std::vector<MasterId> voters;  // Those of the best log. Empty if no master knows of any.
  std::vector<MasterId> next_voters;
  // The voters that have not answered, and are not gone. Each could change the verdict.
  std::vector<MasterId> awaited;
  // No majority of the voters can vouch for its log, so a committed entry may be on none of them.
  bool is_lost = false;
  // Every voter's log lacks something that is committed. Once none is awaited, that is a loss.
  bool is_outdated = false;
};

// `is_gone` says whether a voter that has not answered never will.
Census take_census(Logs logs, const std::function<bool(MasterId)>& is_gone);

}  // namespace poolkv::consensus
