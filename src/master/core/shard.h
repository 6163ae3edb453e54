#pragma once

#include "master/core/shard_leader/shard_leader.h"
#include "master/core/shard_state/unapplied.h"

namespace poolkv::master {

// One replica of a shard: its replicated state, and its leader for as long as it leads.
class Shard : public consensus::StateMachine {
 public:
  Shard(GroupId id, Context& context) : id_(id), context_(context) {}

  const ShardState& state() const { return state_; }
  ShardLeader* leader() const { return leader_.get(); }
  void prefetch(const Digest* key, int step) const;
  // This replica's part in a quorum read, but for the master's id. It asks nothing of consensus.
  protocol::QuorumAnswer answer(const protocol::QuorumLookup& lookup) const;

  void appended(LogIndex index, ByteSpan entry) override { unapplied_.append(index, entry); }
  void truncated(LogIndex index) override { unapplied_.drop_from(index); }
  void seated(const consensus::Seat& seat) override { seat_ = seat; }
  void apply(LogIndex index, ByteSpan entry, Time now) override;
  void lead(Term term, Time now) override;
  void follow() override { leader_.reset(); }
  std::unique_ptr<consensus::Snapshot> snapshot() override;
  std::unique_ptr<consensus::Restoration> restore() override;

 private:
  protocol::Vote vote(const protocol::QuorumLookup& lookup) const;
  void publish_event(LogIndex index, const Effect& effect);

  GroupId id_;
  Context& context_;
  ShardState state_;
  Unapplied unapplied_;
  consensus::Seat seat_;
  std::unique_ptr<ShardLeader> leader_;
  std::vector<ShardCommand> commands_;  // Of the entry being applied.
};

}  // namespace poolkv::master
