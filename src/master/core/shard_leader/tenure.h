#pragma once

#include "master/core/context.h"
#include "master/core/proposals.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// The consensus thread's part in leading a shard for one term: all that needs the log or the root.
class Tenure {
 public:
  Tenure(GroupId shard, Term term, const Roster& roster, std::atomic<Time>& sure_until,
         Context& context, Time now);
  ~Tenure() { context_.overdrawn_bytes -= overdrawn_bytes_; }

  // For any thread.
  Term term() const { return term_; }
  size_t shards() const { return shards_; }  // The fleet's.
  const CommitHistory& earlier_terms() const { return earlier_terms_; }
  bool is_sure(Time now) const { return now < sure_until_.load(); }
  Proposals<ShardCommand>& proposals() { return proposals_; }

  // For the consensus thread. Returns how many commands it has proposed.
  size_t poll(Time now);
  LogIndex roster_version() const { return roster_.first; }

 private:
  void follow_roster(Time now);

  const GroupId shard_;
  const Term term_;
  Context& context_;
  const size_t shards_;
  const CommitHistory earlier_terms_;
  std::atomic<Time>& sure_until_;
  // If the shard is new, the owners of one that it replaces may still serve that one's values.
  // Until it has a roster, it answers nobody.
  const Time first_roster_at_;
  Roster::Rank roster_;  // The latest that is applied or proposed.
  Proposals<ShardCommand> proposals_;
  size_t overdrawn_bytes_ = 0;  // Its part of the context's.
};

}  // namespace poolkv::master
