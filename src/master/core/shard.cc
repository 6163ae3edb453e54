#include "master/core/shard.h"

#include "base/check.h"
#include "base/sabotage.h"
#include "master/core/prefetch.h"
#include "master/core/shard_state/shard_snapshot.h"

namespace poolkv::master {

void Shard::apply(LogIndex index, ByteSpan entry, Time now) {
  commands_.clear();
  const auto keep = [&](ShardCommand& command) { commands_.push_back(std::move(command)); };
  // A replica that skipped what its peers applied would give wrong answers.
  POOLKV_CHECK(decode_each<ShardCommand>(entry, keep));
  for_each_prefetched(
      commands_,
      [&](const ShardCommand& command, int step) {
        prefetch(key_of(command), step);
        state_.prefetch(command, step);
      },
      [&](const ShardCommand& command) {
        const Effect effect = state_.apply(index, command);
        if (effect.event) {
          publish_event(index, effect);
        }
        if (leader_) {
          leader_->on_applied(index, effect, now);
        }
      });
  unapplied_.drop_through(index);
  if (leader_) {
    leader_->on_entry_applied(entry.size());
  }
}

protocol::QuorumAnswer Shard::answer(const protocol::QuorumLookup& lookup) const {
  return {.id = lookup.id,
          .term = seat_.applied_term,
          .voters = seat_.voters,
          .runs = seat_.runs,
          .vote = vote(lookup)};
}

protocol::Vote Shard::vote(const protocol::QuorumLookup& lookup) const {
  const Roster& roster = unapplied_.newest_roster(state_.roster());
  // As with a lease, only for an owner in the roster.
  if (seat_.voters.empty() || roster.find(lookup.owner) == nullptr ||
      (unapplied_.names(lookup.key) && enforced(Safeguard::kAbstainUnapplied))) {
    return protocol::Abstains{};
  }
  const bool is_settled =
      !state_.has_tombstone(lookup.key) || !enforced(Safeguard::kAbstainUnsettled);
  const protocol::Record* record = state_.records().find(lookup.key);
  if (record == nullptr) {
    return is_settled ? protocol::Vote(protocol::Absent{}) : protocol::Ending{};
  }
  // A value that nobody holds is not there to be had, and only a leader can commit its loss.
  if (!is_settled || roster.is_lost(record->holders)) {
    return protocol::Abstains{};
  }
  return protocol::Present{record->value, record->holders, roster.is_degraded(record->holders)};
}

void Shard::prefetch(const Digest* key, int step) const {
  if (key == nullptr) {
    return;
  }
  state_.records().prefetch(*key, step);
  if (leader_ && step == 0) {
    leader_->prefetch(*key);
  }
}

void Shard::lead(Term term, Time now) {
  leader_ = std::make_unique<ShardLeader>(id_, term, state_, context_, now);
  context_.announce(id_, term);
}

std::unique_ptr<consensus::Snapshot> Shard::snapshot() {
  return std::make_unique<ShardSnapshot>(state_);
}

std::unique_ptr<consensus::Restoration> Shard::restore() {
  return std::make_unique<ShardRestoration>(state_);
}

void Shard::publish_event(LogIndex index, const Effect& effect) {
  protocol::Event event{id_, index, state_.events(), *effect.event, {}, effect.asker};
  if (effect.key) {
    event.value = (effect.ended ? *effect.ended : *state_.records().find(*effect.key)).value;
  }
  if (const protocol::Member* member = context_.fleet.find(effect.asker)) {
    event.owner = member->identity.name;
  }
  context_.publish(event);
}

}  // namespace poolkv::master
