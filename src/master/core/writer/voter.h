#pragma once

#include "master/core/shard_state/unapplied.h"
#include "master/core/writer/backlog.h"
#include "protocol/quorum.h"

namespace poolkv::master {

// One replica's part in quorum reads. spec/reads.md has the rules.
class Voter {
 public:
  explicit Voter(const ShardState& state) : state_(state) {}

  void heed(Backlog::Note note);
  void on_applied(LogIndex index);
  // The state has been replaced. A roster from before a reset would have this replica vote while
  // former leases may still be running.
  void forget_log();

  const std::shared_ptr<const consensus::VoterView>& voter_view() const { return voter_view_; }
  // But for the master's id.
  protocol::QuorumAnswer answer(const protocol::QuorumLookup& lookup);

 private:
  std::vector<protocol::Vote> votes(Incarnation asker, std::span<const Digest> keys) const;
  protocol::Vote vote(Incarnation asker, const Digest& key) const;

  const ShardState& state_;
  std::shared_ptr<const consensus::VoterView> voter_view_ =
      std::make_shared<consensus::VoterView>();
  Unapplied unapplied_;
  // These follow those. Most are applied before any question comes, and so are decoded only once.
  std::deque<Backlog::Appended> undecoded_;
};

}  // namespace poolkv::master
