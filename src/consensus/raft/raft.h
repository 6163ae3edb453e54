// One replica's instance of etcd's raft. Commands are gathered, and cross into Go in one call.
#pragma once

#include "consensus/raft/entry.h"

namespace poolkv::consensus {

// The numbers are those of etcd's MessageType.
enum class RaftType : uint8_t {
  kAppend = 3,
  kAppendReply = 4,
  kVote = 5,
  kVoteReply = 6,
  kSnapshot = 7,  // Never sent: it tells the leader's host that a follower needs one.
  kHeartbeat = 8,
  kHeartbeatReply = 9,
  kTimeoutNow = 14,
  kPreVote = 17,
  kPreVoteReply = 18,
};

struct RaftMessage {
  RaftType type{};
  MasterId from{};
  MasterId to{};
  Term term{};
  EntryId log;  // In a request for a vote, the candidate's last. In an append, the one before.
  LogIndex commit{};
  LogIndex hint{};
  bool rejects = false;
  bool ends_handover = false;  // The last leader gave up its lease, and asked for this election.
  std::vector<Entry> entries;
};

struct RaftStart {
  MasterId self{};
  Term term{};
  EntryId applied;
  std::vector<MasterId> voters;
  std::vector<MasterId> learners;
  std::vector<Entry> unapplied;
};

struct RaftOutput {
  Term term{};
  MasterId leader{};  // Zero if none is known.
  LogIndex committed{};
  Term term_before_appended{};
  std::vector<Entry> appended;  // They replace whatever the log had from the first of them on.
  std::vector<RaftMessage> messages;
  // Votes and acknowledgements, some to this replica itself. They must wait for the disk.
  std::vector<RaftMessage> once_durable;
};

// By default Go's collector wakes a thread on every core, which a process with one Node never
// needs.
void tune_go_for_one_node();

class Raft {
 public:
  explicit Raft(const RaftStart& start);
  Raft(const Raft&) = delete;
  Raft& operator=(const Raft&) = delete;
  ~Raft();

  void step(const RaftMessage& message);  // Raft trusts it: see ../frame_checks.h.
  void propose(Entry entry) { proposals_.push_back(std::move(entry)); }
  void campaign();
  void heartbeat();
  void step_down();
  void hand_over(MasterId successor);
  // The follower may have lost what it acknowledged.
  void forget(MasterId follower);
  // Whatever came of it, find out anew what the follower needs.
  void snapshot_ended(MasterId follower);
  void compact(LogIndex through);

  bool has_commands() const { return !commands_.empty() || !proposals_.empty(); }
  RaftOutput run();

 private:
  uintptr_t handle_ = 0;
  Bytes commands_;
  std::vector<Entry> proposals_;
  Bytes output_;
};

}  // namespace poolkv::consensus
