// Between masters. A frame is a FrameHeader and then any number of Messages.
#pragma once

#include <variant>

#include "base/clock.h"
#include "consensus/raft/raft.h"
#include "consensus/recovery/run.h"

namespace poolkv::consensus {

enum class LifeId : uint64_t {};  // One replica, from when it is opened until it is closed.

// Nothing that was meant for an earlier run, or that was overtaken, is acted on.
struct FrameHeader {
  RunId from;
  RunId to;
  uint64_t sequence = 0;
  DiskId disk{};
  bool has_taken_part = false;  // The sender has had a floor, so it may not change its number.
  bool sees_twins = false;      // Under the receiver's name, so `to` should show that it is alive.
  bool refuses_twin = false;    // To any other run than `to`: that one is still connected.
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
  EntryId refills_to;  // See Refill.
  bool keeps_up = false;
  bool would_lead = false;  // Its disk works, and it is not leaving.
  bool is_steady = false;   // See election/fitness.h.
  uint32_t reach = 0;       // See election/reach.h.
};

// ---- Rejoining; see rejoin.h.

// To every master, from a replica that is rejoining or that has lost touch with its group.
struct Query {
  LifeId life{};
  uint64_t round = 0;
  bool admitted = false;
};

// From the leader: `marker` was committed after the query came, and without the asker.
struct Admit {
  LifeId life{};
  EntryId marker;
};

// What one master knows of a group. All zero if it knows nothing.
struct LogSummary {
  Term term{};
  EntryId last;
  EntryId applied;
  std::vector<MasterId> voters;       // As far as it has applied.
  std::vector<MasterId> next_voters;  // Once it has applied the rest.
  std::vector<Refill> refills;
  bool can_campaign = false;  // It is one of `voters`.
  // False if it is known to have forgotten: it began empty, and has yet to catch up.
  bool is_intact = false;
};

// From anyone but a leader.
struct Answer {
  LifeId life{};
  uint64_t round = 0;
  LogSummary summary;
};

// From the leader: the asker is no member.
struct Dismiss {
  LifeId life{};
  LogSummary summary;
};

// ---- Snapshots.

struct Chunk {
  Term term{};
  uint64_t stream = 0;
  uint32_t number = 0;
  bool is_end = false;  // Then it has no bytes.
  Bytes bytes;
};

struct ChunkTaken {
  uint64_t stream = 0;
  uint32_t number = 0;
};

struct Message {
  GroupId group{};
  std::variant<RaftMessage, Beat, Promise, Query, Admit, Answer, Dismiss, Chunk, ChunkTaken> body;
};

}  // namespace poolkv::consensus
