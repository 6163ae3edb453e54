// A snapshot goes to a follower a few chunks at a time, so that it holds up neither the thread nor
// the link. A stream that loses a chunk is given up, and another begins.
#pragma once

#include "consensus/context.h"
#include "consensus/snapshot/snapshot.h"

namespace poolkv::consensus {

class SnapshotSender {
 public:
  static bool has_room(const Context& context);

  SnapshotSender(Context& context, GroupId group, Term term, MasterId to,
                 std::unique_ptr<Snapshot> snapshot, Time now);
  SnapshotSender(const SnapshotSender&) = delete;
  SnapshotSender& operator=(const SnapshotSender&) = delete;
  ~SnapshotSender() { --context_.snapshot_streams; }

  void fill_window(Time now);
  void on_taken(const ChunkTaken& taken, Time now);

  bool is_done() const { return !snapshot_ && taken_ == next_.number; }
  // `answered` is when the latest beat that the follower has answered was sent.
  bool has_failed(Time answered, Time now) const;

 private:
  Context& context_;
  GroupId group_;
  MasterId to_;
  std::unique_ptr<Snapshot> snapshot_;  // Null once its end has been sent.
  Chunk next_;
  uint32_t taken_ = 0;
  Time last_headway_;
};

class SnapshotReceiver {
 public:
  SnapshotReceiver(StateMachine& machine, MasterId from, const Chunk& first)
      : intake_(machine), from_(from), term_(first.term), stream_(first.stream) {}

  // False unless it is this stream's next, and makes sense.
  [[nodiscard]] bool add(const Chunk& chunk);

  bool is_complete() const { return is_complete_; }
  MasterId from() const { return from_; }
  Term term() const { return term_; }
  SnapshotIntake& intake() { return intake_; }

 private:
  SnapshotIntake intake_;
  MasterId from_;
  Term term_;
  uint64_t stream_;
  uint32_t next_ = 0;
  bool is_complete_ = false;
};

}  // namespace poolkv::consensus
