#pragma once

#include "base/ticker.h"
#include "master/core/shard_leader/grants.h"
#include "master/core/shard_leader/recent_touches.h"
#include "master/core/shard_leader/repairer.h"
#include "master/core/shard_leader/revocation_tracker.h"
#include "master/core/shard_leader/shortfall.h"

namespace poolkv::master {

// What came of giving each of a master's leaders a turn.
struct Round {
  size_t entries = 0;          // Proposed.
  bool is_unfinished = false;  // Some leader waits for consensus to make headway.
};

// One shard's leader for one term: commit, revoke, then tell. All its state is soft, and ends with
// the term. docs/protocol.md has the rules. Every call needs the shard's lock.
class ShardLeader {
 public:
  ShardLeader(GroupId shard, Term term, const ShardState& state, Context& context, Time now);

  Term term() const { return term_; }

  // For link threads, so these touch nothing of the context but its signal.
  void on_request(const std::shared_ptr<LinkQueue>& link, const protocol::ShardRequest& request,
                  Percent admitted_saves, Time now);
  void prefetch(const Digest& key) { grants_.prefetch(key); }

  // For a thread that is applying, and so likewise.
  void prefetch(const ShardCommand& command);
  void on_entry(LogIndex index, ByteSpan entry) { reign_.go_on(term_, index, entry); }
  void on_applied(LogIndex index, const Effect& effect, Time now);
  void on_entry_applied(size_t bytes) { proposals_.on_applied(bytes); }

  // For the consensus thread.
  void poll(Round& round, Time now);
  uint64_t under_replicated() const { return shortfall_.values(); }
  LogIndex fences_hold_through() const { return revocations_.fences_hold_through(); }

 private:
  struct Renewal {
    Epoch epoch{};
    protocol::Renewed answer;
  };

  bool is_sure(Time now) const { return now < sure_until_; }
  void renew(const std::shared_ptr<LinkQueue>& link, const protocol::ShardRequest& request,
             const protocol::Renew& renew, Percent admitted_saves, Time now);
  bool answer_renewal(Incarnation owner, const protocol::Renewed& answer, Time now);
  void answer_postponed_renewals(Time now);
  void evict(Incarnation owner, const protocol::Evict& evict, Time now);
  void reclaim(Incarnation heir, const protocol::Reclaim& reclaim);
  void propose_now(const ShardCommand& command);
  void pass_on_touch(const protocol::Record& record, Incarnation reader, Time now);

  void revoke_everywhere(const protocol::Record& record, LogIndex index, Incarnation evictor,
                         Time now);
  void clear_debts(Time now);
  void follow_roster(Time now);
  void do_chores(Time now);

  // Answers now if that is safe, and otherwise once it is.
  void ask(const Question& question, Time now);
  void ask_all(std::vector<Question> questions, Time now);
  void answer_lookup(const Question& question, const protocol::Lookup& lookup, Time now);
  void tell_decision(const Question& question, const protocol::Decided& decided);

  GroupId shard_;
  Term term_;
  Reign reign_;
  const ShardState& state_;
  Context& context_;
  Time sure_until_;  // As of the last round, since no link thread may ask consensus.

  Proposals<ShardCommand> proposals_;
  ServingLeases leases_;
  Grants grants_;
  RevocationTracker revocations_;
  Repairer repairer_;
  Shortfall shortfall_{state_};
  RecentTouches touches_;

  std::vector<Digest> cleared_;  // Debts that are paid, and not yet passed to the settlement.
  ByOwner<Renewal> postponed_;
  std::vector<Question> until_sure_;
  absl::flat_hash_map<Digest, std::vector<Question>> until_lost_;
  Roster::Rank proposed_roster_;
  Ticker chores_{25ms};
  Ticker settling_{100ms};
};

}  // namespace poolkv::master
