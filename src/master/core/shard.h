#pragma once

#include "master/core/shard_leader/shard_leader.h"
#include "master/core/shard_state/unapplied.h"

namespace poolkv::master {

// One replica of a shard: its replicated state, and its leader for as long as it leads. This is
// where a master's threads meet, under the shard's lock.
//
// Only the consensus thread changes the replicated state, or which leader there is, so it reads
// those without the lock. It holds the lock for a few commands at a time, and never across Raft, a
// disk, or anything as large as the shard.
class Shard : public consensus::StateMachine {
 public:
  Shard(GroupId id, Context& context) : id_(id), context_(context) {}

  // For link threads.

  void prefetch(const protocol::ShardRequest& request, int step) const;
  void serve(const std::shared_ptr<LinkQueue>& link, const protocol::ShardRequest& request,
             Time now);
  // This replica's part in a quorum read, but for the master's id. It asks nothing of consensus.
  protocol::QuorumAnswer answer(const protocol::QuorumLookup& lookup) const;

  // For the consensus thread.

  const ShardState& state() const { return state_; }
  std::optional<Term> leading_term() const;
  void poll(Round& round, Time now);
  // Makes it as new. It is never destroyed instead, since a link thread may have just found it.
  void clear();

  void appended(LogIndex index, ByteSpan entry) override;
  void truncated(LogIndex index) override;
  void seated(const consensus::Seat& seat) override;
  void apply(LogIndex index, ByteSpan entry, Time now) override;
  void lead(Term term, Time now) override;
  void follow() override;
  std::unique_ptr<consensus::Snapshot> snapshot() override;
  std::unique_ptr<consensus::Restoration> restore() override;

 private:
  protocol::Vote vote(const protocol::QuorumLookup& lookup) const;
  void apply_few(LogIndex index, std::span<const ShardCommand> commands, Time now);
  Time advance_to(Time now);
  void publish_event(LogIndex index, const Effect& effect);

  const GroupId id_;
  Context& context_;
  std::vector<ShardCommand> commands_;  // Of the entry being applied.

  alignas(64) mutable SpinningMutex mutex_;
  Time latest_;
  alignas(64) ShardState state_;
  Unapplied unapplied_;
  consensus::Seat seat_;
  std::unique_ptr<ShardLeader> leader_;
};

}  // namespace poolkv::master
