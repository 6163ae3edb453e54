// A snapshot goes to a follower in small pieces, and no faster than they arrive, so that it holds
// up neither the thread nor the link. A stream that loses a chunk is given up, and another begins.
#pragma once

#include <deque>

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
  Chunk cut_piece();

  Context& context_;
  GroupId group_;
  MasterId to_;
  std::unique_ptr<Snapshot> snapshot_;  // Null once its end has been sent.
  Chunk next_;
  Bytes chunk_;
  ByteSpan unsent_;  // Of that.
  uint32_t taken_ = 0;
  std::deque<Time> sent_at_;  // Of each piece that is on its way.
  size_t window_;             // How many may be.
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
  Bytes pieces_;  // Of a chunk that has yet to end.
  bool is_complete_ = false;
};

}  // namespace poolkv::consensus
