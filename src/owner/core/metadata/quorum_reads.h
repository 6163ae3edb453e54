#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>

#include "owner/core/masters/master_links.h"
#include "owner/core/metadata/quorum_tally.h"
#include "owner/core/metadata/retry_budget.h"

namespace poolkv::owner {

// Watches the keys that reads are waiting for. If a key's leader is late or unknown, it asks the
// shard's other voters until a majority agrees. spec/reads.md has the rules.
class QuorumReads {
 public:
  // Ends the key's watch. The verdict is never Abstains. It was true at some moment after
  // `next_id()` last gave `id`, so it serves only the reads that had begun by then. Ending says
  // nothing of the key. It also comes when only a new leader can bring the voters to agree.
  using Decided =
      std::function<void(const Digest& key, protocol::QuorumReadId id, const protocol::Vote&)>;

  // A quorum read is four lookups more. The burst covers a busy host's keys on two masters that
  // have stopped, until the election.
  static constexpr RetryBudget::Limits kBudget{.burst = 1000, .attempts_per_retry = 100};

  QuorumReads(const LocalState& state, MasterLinks& links, Decided decided)
      : state_(state),
        links_(links),
        decided_(std::move(decided)),
        hedge_policy_(links.hedge_policy()) {}

  void set_fleet_size(size_t owners);

  // A read waits for the key, whose leader has been asked if it can be.
  void watch(const Digest& key);
  // For lookups that are watched only once they are late.
  void count_first_attempts(size_t keys) { budget_.on_first_attempt(keys); }
  // For a read that the verdict Ending did not serve, since to ask at once would only repeat it.
  void watch_after_pause(const Digest& key);
  void unwatch(const Digest& key);
  bool is_watching() const { return !watches_.empty(); }
  protocol::QuorumReadId next_id() const { return next_id_; }

  // The shard's leader has replied to a lookup that was sent at `sent`.
  void on_leader_replied(GroupId shard, Time sent);
  void on_answer(LinkId link, const protocol::QuorumAnswer& answer);
  void on_link_down(LinkId link) { masters_.erase(link); }

  // Asks what is due, and returns when more will be. Flush the links afterwards.
  Time poll();

 private:
  struct Watch {
    Time due;                                     // Never, if the budget has refused its round.
    std::optional<protocol::QuorumReadId> round;  // Once the voters have been asked.
    Duration pause{};  // Before those that have answered are asked again.
  };

  // The keys of one shard that fall due together, as a chain's do, share their messages.
  struct Round {
    GroupId shard{};
    std::vector<Digest> keys;
    size_t watched = 0;  // So many of them are still in this round.
    Time continued;
    bool is_overdue = false;
    std::vector<std::pair<LinkId, Time>> awaited;
    QuorumTally tally;
  };

  // What the answers so far have said of a shard.
  struct ShardView {
    Term term{};
    std::vector<MasterId> voters;
  };

  using Due = std::pair<Time, Digest>;

  void schedule(const Digest& key, Time due);
  void begin_round(const Digest& key, Watch& watch);
  void send_new_rounds();
  void take_verdicts(protocol::QuorumReadId id, Term least_term);
  void continue_round(const Digest& key, Watch& watch);
  void back_off(const Digest& key, Watch& watch);
  bool can_afford(const Digest& key) const;
  void pay_for(const Digest& key);
  Time failure_time(const Digest& key) const;
  void decide(Digest key, protocol::QuorumReadId id, const protocol::Vote& verdict);
  // False if there was nobody to ask.
  bool ask_voters(protocol::QuorumReadId id, Round& round, LinkId except);
  bool may_be_voter(LinkId link, GroupId shard);

  const LocalState& state_;
  MasterLinks& links_;
  Decided decided_;
  HedgePolicy& hedge_policy_;
  RetryBudget budget_{kBudget};
  size_t keys_paid_for_ = 0;  // In this poll, and not yet asked for.

  absl::flat_hash_map<Digest, Watch> watches_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> agenda_;  // With outdated entries.
  absl::flat_hash_map<protocol::QuorumReadId, Round> rounds_;
  std::map<GroupId, protocol::QuorumReadId> new_rounds_;  // Of this poll, and not yet sent.
  protocol::QuorumReadId next_id_{};

  absl::flat_hash_map<GroupId, ShardView> shards_;
  absl::flat_hash_map<LinkId, MasterId> masters_;
};

}  // namespace poolkv::owner
