#pragma once

#include <optional>

#include "master/core/by_owner.h"
#include "master/core/membership/roster.h"

namespace poolkv::master {

// Which writes a shard has decided, so that each applies at most once however often it is sent.
class DedupTable {
 public:
  struct Decision {
    uint64_t sequence = 0;
    protocol::WriteOutcome outcome{};
  };

  struct Account {
    uint64_t floor = 0;               // All below are decided, and the writer knows how.
    std::vector<Decision> decisions;  // From the floor up, in order.
  };

  // Empty if the write is undecided. Below the floor it is kUnknown: the writer no longer asks.
  std::optional<protocol::WriteOutcome> outcome(WriteId id) const;
  void record(WriteId id, protocol::WriteOutcome outcome, uint64_t floor);

  // In the steps of RecordTable::prefetch.
  void prefetch(Incarnation writer, int step) const;

  // A fenced writer can commit nothing, so it needs no account.
  void close_fenced(const Roster& roster);

  const ByOwner<Account>& accounts() const { return accounts_; }
  void restore(Incarnation writer, Account account) { accounts_[writer] = std::move(account); }

 private:
  ByOwner<Account> accounts_;
};

}  // namespace poolkv::master
