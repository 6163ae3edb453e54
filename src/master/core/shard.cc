#include "master/core/shard.h"

#include "base/check.h"
#include "base/sabotage.h"
#include "master/core/prefetch.h"
#include "master/core/shard_state/shard_snapshot.h"

namespace poolkv::master {

namespace {

// With more than this to apply, the consensus thread does it itself, and so takes in no more.
constexpr size_t kMostCommittedBytes = 256 * kKiB;

}  // namespace

void Shard::prefetch(const protocol::ShardRequest& request, int step) const {
  const Digest* key = key_of(request.body);
  if (key == nullptr || std::holds_alternative<protocol::Put>(request.body)) {
    return;
  }
  const bool reads_record = !std::holds_alternative<protocol::Forget>(request.body);
  if (step > 0 && !reads_record) {
    return;
  }
  std::unique_lock lock(mutex_, std::try_to_lock);  // It is not worth waiting for.
  if (!lock || !leader_) {
    return;
  }
  if (step == 0) {
    leader_->prefetch(*key);
  }
  const MemoryRange range = reads_record ? state_.records().to_prefetch(*key, step) : MemoryRange{};
  // A prefetch itself waits for the page tables. It does no harm if the memory is freed meanwhile.
  lock.unlock();
  poolkv::prefetch(range);
}

void Shard::prefetch(const protocol::QuorumLookup& lookup, int step) const {
  if (std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    const MemoryRange range = state_.records().to_prefetch(lookup.key, step);
    lock.unlock();
    poolkv::prefetch(range);
  }
}

void Shard::serve(const std::shared_ptr<LinkQueue>& link, const protocol::ShardRequest& request,
                  Percent admitted_saves, Time now) {
  const std::lock_guard lock(mutex_);
  if (leader_) {
    leader_->on_request(link, request, admitted_saves, advance_to(now));
  }
}

protocol::QuorumAnswer Shard::answer(const protocol::QuorumLookup& lookup) const {
  const std::lock_guard lock(mutex_);
  if (!seat_.lineage.has(lookup.stamp)) {
    return {.id = lookup.id};
  }
  return {.id = lookup.id,
          .term = seat_.applied_term,
          .voters = seat_.voters,
          .runs = seat_.runs,
          .vote = vote(lookup)};
}

protocol::QuorumAnswer Shard::abstain(protocol::QuorumReadId id) const {
  const std::lock_guard lock(mutex_);
  return {.id = id, .term = seat_.applied_term, .voters = seat_.voters};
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
  protocol::Present present{record->value, record->holders, roster.is_degraded(record->holders)};
  roster.hide_fenced(present.holders);
  return present;
}

const ShardState& Shard::state() {
  finish_applying();
  return state_;
}

std::optional<Term> Shard::leading_term() const {
  return leader_ ? std::optional(leader_->term()) : std::nullopt;
}

// What it reads of the leader changes only on this thread.
protocol::ShardStatus Shard::status(Time now) {
  finish_applying();
  return {.shard = id_,
          .term = leader_->term(),
          .values = state_.records().size(),
          .under_replicated = leader_->under_replicated(),
          .roster_version = state_.roster().version,
          .voters = context_.groups.voters(id_),
          .sound_voters = context_.groups.sound_voters(id_, now),
          .events = state_.events(),
          .fences_hold_through = leader_->fences_hold_through(),
          .format = *state_.roster().format};
}

void Shard::poll(Round& round, Time now) {
  if (leader_) {
    finish_applying();  // In the midst of an entry, it could settle tombstones that are yet to
                        // come.
    const std::lock_guard lock(mutex_);
    leader_->poll(round, advance_to(now));
  }
}

void Shard::clear() {
  follow();
  ShardState old;  // Freed after the lock is let go.
  const std::lock_guard lock(mutex_);
  std::swap(state_, old);
  unapplied_ = {};
  seat_ = {};
}

void Shard::appended(LogIndex index, ByteSpan entry) {
  const std::lock_guard lock(mutex_);
  unapplied_.append(index, entry);
}

void Shard::truncated(LogIndex index) {
  const std::lock_guard lock(mutex_);
  unapplied_.drop_from(index);
}

void Shard::seated(const consensus::Seat& seat) {
  if (leader_ && seat.lineage != seat_.lineage) {
    context_.announce(id_, leader_->term());
  }
  const std::lock_guard lock(mutex_);
  seat_ = seat;
}

void Shard::apply(LogIndex index, ByteSpan entry, Time now) {
  Committed committed{index, Bytes(entry.begin(), entry.end()), now};
  std::unique_lock lock(committed_mutex_);
  const bool is_queued = !committed_.empty();
  committed_.push_back(std::move(committed));
  const size_t bytes = committed_bytes_ += entry.size();
  lock.unlock();
  if (bytes <= context_.largest_inline_entry || bytes > kMostCommittedBytes) {
    finish_applying();
  } else if (!is_queued) {
    context_.apply_queue.add(*this);
  }
}

void Shard::finish_applying() {
  const std::lock_guard applying(apply_mutex_);
  std::unique_lock lock(committed_mutex_);
  const std::vector<Committed> entries = std::exchange(committed_, {});
  committed_bytes_ = 0;
  first_taken_ = entries.empty() ? std::nullopt : std::optional(entries.front().index);
  lock.unlock();
  for (const Committed& committed : entries) {
    apply_entry(committed);
  }
  lock.lock();
  first_taken_.reset();
}

std::optional<LogIndex> Shard::first_unfinished() const {
  const std::lock_guard lock(committed_mutex_);
  return first_taken_ || committed_.empty() ? first_taken_ : committed_.front().index;
}

void Shard::apply_entry(const Committed& committed) {
  const auto& [index, entry, now] = committed;
  commands_.clear();
  const auto keep = [&](ShardCommand& command) { commands_.push_back(std::move(command)); };
  // A replica that skipped what its peers applied would give wrong answers.
  POOLKV_CHECK(decode_each_marked<ShardCommand>(entry, keep));
  if (const std::lock_guard lock(mutex_); leader_) {
    leader_->on_entry(index, entry);
  }
  for (std::span rest(commands_); !rest.empty();) {
    const size_t few = std::min(rest.size(), RecordTable::kPrefetchKeys);
    apply_few(index, rest.first(few), now);
    rest = rest.subspan(few);
  }
  const std::lock_guard lock(mutex_);
  unapplied_.drop_through(index);
  if (leader_) {
    leader_->on_entry_applied(entry.size());
  }
}

// The waiting for memory comes first, outside the lock.
void Shard::apply_few(LogIndex index, std::span<const ShardCommand> commands, Time now) {
  for (int step = 0; step < ShardState::kPrefetchSteps; ++step) {
    for (const ShardCommand& command : commands) {
      state_.prefetch(command, step);
    }
  }
  const std::lock_guard lock(mutex_);
  for (const ShardCommand& command : commands) {
    if (leader_) {
      leader_->prefetch(command);
    }
  }
  for (const ShardCommand& command : commands) {
    const Effect effect = state_.apply(index, command);
    if (effect.event) {
      publish_event(index, effect);
    }
    if (leader_) {
      leader_->on_applied(index, effect, advance_to(now));
    }
  }
}

void Shard::lead(Term term, Time now) {
  auto leader = std::make_unique<ShardLeader>(id_, term, state(), context_, now);
  {
    const std::lock_guard lock(mutex_);
    leader_.swap(leader);
  }
  context_.announce(id_, term);
}

void Shard::follow() {
  finish_applying();
  std::unique_ptr<ShardLeader> old;  // Freed after the lock is let go.
  const std::lock_guard lock(mutex_);
  leader_.swap(old);
}

std::unique_ptr<consensus::Snapshot> Shard::snapshot() {
  finish_applying();
  return std::make_unique<ShardSnapshot>(state_);  // It changes nothing that link threads read.
}

std::unique_ptr<consensus::Restoration> Shard::restore() {
  return std::make_unique<ShardRestoration>([this](ShardState& restored) {
    finish_applying();
    const std::lock_guard lock(mutex_);
    std::swap(state_, restored);
    // A roster from before a reset would have it vote while former leases may still be running.
    unapplied_ = {};
  });
}

// A thread may have read its clock long before it got the lock. If it went by that, a fence would
// be timed from before the last renewal that another thread has granted, or a lease be cut short.
Time Shard::advance_to(Time now) {
  return latest_ = std::max(latest_, now);
}

void Shard::publish_event(LogIndex index, const Effect& effect) {
  protocol::Event event{id_, index, state_.events(), *effect.event, {}, effect.asker};
  if (effect.key) {
    event.value = (effect.ended ? *effect.ended : *state_.records().find(*effect.key)).value;
  }
  if (effect.asker != Incarnation{}) {
    event.owner = context_.fleet.identity_of(effect.asker).value_or(protocol::OwnerIdentity()).name;
  }
  context_.publish(event);
}

}  // namespace poolkv::master
