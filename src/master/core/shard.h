#pragma once

#include "master/core/shard_leader/shard_leader.h"
#include "master/core/shard_state/unapplied.h"

namespace poolkv::master {

// One replica of a shard: its replicated state, and its leader for as long as it leads. This is
// where a master's threads meet, under the shard's lock.
//
// The lock is held for a few commands at a time, and never across Raft, a disk, or anything as
// large as the shard. Only a thread that is applying changes the replicated state, so that thread
// may read it without the lock. So may the consensus thread after `finish_applying`, since only it
// brings more entries. It alone changes which leader there is.
class Shard : public consensus::StateMachine {
 public:
  Shard(GroupId id, Context& context) : id_(id), context_(context) {}

  // For link threads.

  void prefetch(const protocol::ShardRequest& request, int step) const;
  void prefetch(const protocol::QuorumLookup& lookup, int step) const;
  void serve(const std::shared_ptr<LinkQueue>& link, const protocol::ShardRequest& request,
             Percent admitted_saves, Time now);
  // This replica's part in a quorum read, but for the master's id. It asks nothing of consensus.
  protocol::QuorumAnswer answer(const protocol::QuorumLookup& lookup) const;
  // Instead, in an overload. It still counts as heard, so the owner does not wait to ask again.
  protocol::QuorumAnswer abstain(protocol::QuorumReadId id) const;

  // For apply threads and the consensus thread.

  void finish_applying() override;

  // For the consensus thread.

  const ShardState& state();
  std::optional<Term> leading_term() const;
  protocol::ShardStatus status(Time now);  // Only while it leads.
  void poll(Round& round, Time now);
  // Makes it as new. It is never destroyed instead, since a link thread may have just found it.
  void clear();

  void appended(LogIndex index, ByteSpan entry) override;
  void truncated(LogIndex index) override;
  std::optional<LogIndex> first_unfinished() const override;
  void seated(const consensus::Seat& seat) override;
  void apply(LogIndex index, ByteSpan entry, Time now) override;
  void lead(Term term, Time now) override;
  void follow() override;
  std::unique_ptr<consensus::Snapshot> snapshot() override;
  std::unique_ptr<consensus::Restoration> restore() override;

 private:
  struct Committed {
    LogIndex index{};
    Bytes entry;
    Time at;
  };

  protocol::Vote vote(const protocol::QuorumLookup& lookup) const;
  void apply_entry(const Committed& committed);
  void apply_few(LogIndex index, std::span<const ShardCommand> commands, Time now);
  Time advance_to(Time now);
  void publish_event(LogIndex index, const Effect& effect);

  const GroupId id_;
  Context& context_;

  mutable SpinningMutex committed_mutex_;
  std::optional<LogIndex> first_taken_;  // Of those that are being applied.
  std::vector<Committed> committed_;     // And not yet taken to be applied.
  size_t committed_bytes_ = 0;

  SpinningMutex apply_mutex_;           // Taken before either of the others.
  std::vector<ShardCommand> commands_;  // Of the entry being applied.

  alignas(64) mutable SpinningMutex mutex_;  // The shard's lock, for all that follows.
  Time latest_;
  alignas(64) ShardState state_;
  Unapplied unapplied_;
  consensus::Seat seat_;
  std::unique_ptr<ShardLeader> leader_;
};

}  // namespace poolkv::master
