#include "master/core/shard_state/dedup_table.h"

namespace poolkv::master {

using protocol::WriteOutcome;

namespace {

auto first_from(auto& decisions, uint64_t sequence) {
  if (decisions.empty() || decisions.back().sequence < sequence) {
    return decisions.end();  // As for nearly every write.
  }
  return std::ranges::lower_bound(decisions, sequence, {}, &DedupTable::Decision::sequence);
}

}  // namespace

std::optional<WriteOutcome> DedupTable::outcome(WriteId id) const {
  const auto found = accounts_.find(id.writer);
  if (found == accounts_.end()) {
    return std::nullopt;
  }
  const Account& account = found->second;
  if (id.sequence < account.floor) {
    return WriteOutcome::kUnknown;
  }
  const auto decision = first_from(account.decisions, id.sequence);
  if (decision == account.decisions.end() || decision->sequence != id.sequence) {
    return std::nullopt;
  }
  return decision->outcome;
}

void DedupTable::record(WriteId id, WriteOutcome outcome, uint64_t floor) {
  Account& account = accounts_[id.writer];
  account.decisions.insert(first_from(account.decisions, id.sequence), {id.sequence, outcome});
  account.floor = std::max(account.floor, floor);
  if (account.decisions.front().sequence < account.floor) {
    account.decisions.erase(account.decisions.begin(),
                            first_from(account.decisions, account.floor));
  }
}

void DedupTable::prefetch(Incarnation writer, int step) const {
  if (step == 0) {
    accounts_.prefetch(writer);
  } else if (const auto found = step == 1 ? accounts_.find(writer) : accounts_.end();
             found != accounts_.end()) {
    __builtin_prefetch(found->second.decisions.data());
  }
}

void DedupTable::close_fenced(const Roster& roster) {
  absl::erase_if(accounts_, [&](const auto& account) { return roster.is_fenced(account.first); });
}

}  // namespace poolkv::master
