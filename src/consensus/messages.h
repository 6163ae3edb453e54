// Between masters. A frame is the mark of its format, a FrameHeader and then any number of
// Messages.
#pragma once

#include <variant>

#include "base/clock.h"
#include "consensus/raft/raft.h"
#include "consensus/recovery/census.h"
#include "consensus/recovery/run.h"
#include "consensus/recovery/witness.h"

namespace poolkv::consensus {

enum class LifeId : uint64_t {};  // One replica, from when it is opened until it is closed.

// Nothing that was meant for an earlier run, or that was overtaken, is acted on.
struct FrameHeader {
  RunId from;
  RunId to;
  uint64_t sequence = 0;
  // The sender's RunTable comes with every frame, until the receiver has echoed its version.
  uint64_t runs_version = 0;
  uint64_t echoed_version = 0;
  std::vector<Run> runs;
};

// ---- The leader's lease.

// A leader that hears no quorum may still be heard, and must not keep the others from electing. Its
// beats then have no time, and are answered without a promise.
struct Beat {
  Term term{};
  Time sent;          // On the leader's clock; only echoed.
  LogIndex expected;  // What a follower that keeps up has applied by now.
};

// The follower will help elect nobody for kPromise.
struct Promise {
  Term term{};
  Time sent;
  LogIndex applied{};
  bool keeps_up = false;
  bool would_lead = false;                 // Its disk works, and it is not leaving.
  bool can_write = false;                  // Its disk works.
  bool is_backed = false;                  // See election/reachable_voters.h.
  bool is_steady = false;                  // See leadership/fitness.h.
  bool gets_its_cores = false;             // The same.
  bool failed_as_transfer_target = false;  // The same.
  uint32_t reach = 0;                      // See leadership/reach.h.
  bool needs_snapshot = false;             // Its log may be of another history.
  std::vector<MasterId> lagging_replicas;  // See leadership/lagging_replicas.h.
};

// The reply to a Descent, from a master that has yet to take its full place in the group.
struct Lagging {};

// The reply to a Descent, from a replica that could vote for the sender and take its entries.
struct Backing {};

// From a leader that is handing over, to its transfer target. Raft tells only a transfer target
// that has caught up.
struct Bequest {
  Term term{};
};

// To every master, from one that the root has dismissed, and that still votes in a shard.
struct Stranded {
  bool is_over = false;  // Said once, when it has lost its last vote.
};

// For the root's leader, from a master that hears a stranded one, which may not know where that is.
struct StrandedElsewhere {
  MasterId disk{};
};

// ---- Rejoining; see rejoin.h.

// To every master, from a replica that is rejoining or that has lost touch with its group.
struct Query {
  LifeId life{};
  uint64_t round = 0;
  bool admitted = false;
  Past past;
};

// From the leader: `marker` was committed after the query came, and without the asker.
struct Admit {
  LifeId life{};
  EntryId marker;
  MembershipHistory membership_history;
};

// From anyone but a leader.
struct Answer {
  LifeId life{};
  uint64_t round = 0;
  LogSummary summary;
  HintSince<Format::k11, EntryId> floor;  // Where the sender's is. Zero if it has none.
};

// From the leader: the asker is no member.
struct Dismiss {
  LifeId life{};
  LogSummary summary;
};

// From any master that knows: the root has committed that another disk succeeds the receiver.
struct Retired {
  MembershipHistory membership_history;  // The root's.
};

// ---- Backups from before a change of members; see witness.h.

// The sender's history. It goes ahead of each beat and each request for a vote, and now and then to
// every master.
struct Descent {
  Term term{};
  MembershipHistory membership_history;  // Of the whole log.
  Past past;
  ChangeId before_your_run;  // Unused. Only release 0.1 fills it.
  bool refutes = false;  // The sender's log did not begin with the past that the receiver told of,
  uint64_t refuted_branch = 0;  // on this branch.
  TermSpan shared_term_span;    // Unused too.
};

// ---- Retired. They keep their places in Message.

struct LossCheck {
  uint64_t loss_check = 0;
};

struct LogReport {
  uint64_t loss_check = 0;
  LogSummary summary;
  bool has_leader = false;
};

// ---- Snapshots.

struct Chunk {
  Term term{};
  uint64_t stream = 0;
  uint32_t number = 0;
  bool is_end = false;  // Then it has no bytes.
  Bytes bytes;
  Since<Format::k12, bool> is_continued;  // The next has more of the same chunk of the snapshot.
};

struct ChunkTaken {
  uint64_t stream = 0;
  uint32_t number = 0;
};

// ---- Between the masters' applications.

struct Note {
  static constexpr Format kSince = Format::k11;

  Bytes bytes;
};

struct Message {
  GroupId group{};
  std::variant<RaftMessage, Beat, Promise, Query, Admit, Answer, Dismiss, Retired, Chunk,
               ChunkTaken, LossCheck, LogReport, Descent, Lagging, Backing, Bequest, Stranded,
               StrandedElsewhere, Note>
      body;
};

}  // namespace poolkv::consensus
