#include "owner/core/metadata/shard_writes.h"

#include "base/sabotage.h"
#include "protocol/runs.h"
#include "protocol/timing.h"

namespace poolkv::owner {

namespace {

// For each shard. The window bounds the master's queues, and the backlog this owner's. A message
// takes this much of the window, and each further block of a run takes one.
constexpr uint8_t kShareOfMessage = 16;
constexpr size_t kWindow = size_t{64} * kShareOfMessage;
constexpr size_t kBacklog = 32768;  // A long batch adds up to 2,048 at once.
constexpr size_t kBacklogInAnOutage = 4096;
constexpr Duration kLongestQueueing = 1s;  // Behind a full window; an outage does not count.

}  // namespace

WriteId ShardWrites::begin(const Digest& key) {
  const WriteId id{state_.self, ++last_sequence_};
  shards_[state_.shard_of(key)].undecided[id] = {};
  return id;
}

void ShardWrites::submit(const Digest& key, WriteId id, const Write& write, Done done) {
  Shard& shard = shards_[state_.shard_of(key)];
  Entry& entry = shard.undecided[id];
  entry.done = std::move(done);
  if (!entry.write) {
    entry.key = key;
    entry.write = write;
    entry.submitted = state_.now;
    shard.queued.insert(id);
    if (std::holds_alternative<protocol::Put>(write)) {
      send_at_flush(state_.shard_of(key));
    } else {
      send_queued(state_.shard_of(key));
    }
  }
}

void ShardWrites::flush() {
  for (const GroupId id : to_flush_) {
    shards_[id].awaits_flush = false;
    send_queued(id);
  }
  to_flush_.clear();
}

bool ShardWrites::withdraw(const Digest& key, WriteId id) {
  Shard& shard = shards_[state_.shard_of(key)];
  Entry& entry = shard.undecided.at(id);
  if (entry.ever_sent) {
    entry.write = protocol::Abort{id, key, state_.self};
    return false;
  }
  shard.undecided.erase(id);
  shard.queued.erase(id);
  return true;
}

bool ShardWrites::is_overloaded(const Digest& key) {
  const GroupId id = state_.shard_of(key);
  const Shard& shard = shards_[id];
  const bool is_falling_behind =
      !shard.queued.empty() && shard.window_used >= kWindow &&
      state_.now -
              std::max(shard.serving_since, shard.undecided.at(*shard.queued.begin()).submitted) >
          kLongestQueueing;
  const size_t backlog = is_failing_over(key) ? kBacklogInAnOutage : kBacklog;
  return is_falling_behind || is_shed(id) || shard.undecided.size() >= backlog;
}

bool ShardWrites::is_failing_over(const Digest& key) const {
  const std::optional<Time> since = links_.leaderless_since(state_.shard_of(key));
  return !can_send(key) || (since && state_.now - *since > protocol::kRenewalInterval);
}

bool ShardWrites::is_long_cut_off(const Digest& key) const {
  return state_.now > links_.served_until(state_.shard_of(key)) + protocol::kServingLease;
}

// For a part of each period and not by lot, so that a chain's blocks, which come together, are
// mostly all saved or all refused. Owners are at different points of the period.
bool ShardWrites::is_shed(GroupId id) const {
  const uint64_t step = state_.now.time_since_epoch() / (protocol::kRenewalInterval / kAll);
  return (step + state_.identity.nonce) % kAll >= links_.admitted_saves(id);
}

void ShardWrites::on_decided(GroupId id, const protocol::Decided& decided) {
  Shard& shard = shards_[id];
  const auto found = shard.undecided.find(decided.id);
  if (found == shard.undecided.end() || !found->second.ever_sent) {
    return;
  }
  const Entry entry = std::move(found->second);
  shard.undecided.erase(found);
  shard.queued.erase(decided.id);
  shard.window_used -= entry.window_share;
  send_at_flush(id);
  entry.done(entry.predates_reset ? protocol::WriteOutcome::kShardReset : decided.outcome);
}

void ShardWrites::on_cut_off(GroupId id) {
  abort_if_reset(id);
  Shard& shard = shards_[id];
  shard.window_used = 0;
  for (auto& [write, entry] : shard.undecided) {
    if (std::exchange(entry.window_share, 0) > 0) {
      shard.queued.insert(write);
    }
  }
}

void ShardWrites::on_serving(GroupId id) {
  shards_[id].serving_since = state_.now;
  send_queued(id);
}

// A shard that was restarted empty has forgotten which writes it applied. One that was applied and
// then overwritten would come back if it were sent again.
void ShardWrites::abort_if_reset(GroupId id) {
  Shard& shard = shards_[id];
  const protocol::Generation generation = protocol::generation_of(links_.term(id));
  if (std::exchange(shard.generation, generation) == generation ||
      !enforced(Safeguard::kAbortAfterReset)) {
    return;
  }
  for (auto& [write, entry] : shard.undecided) {
    if (entry.ever_sent && write.writer == state_.self) {
      entry.write = protocol::Abort{write, entry.key, state_.self};
      entry.predates_reset = true;
    }
  }
}

void ShardWrites::send_at_flush(GroupId id) {
  if (Shard& shard = shards_[id];
      !shard.queued.empty() && !std::exchange(shard.awaits_flush, true)) {
    to_flush_.push_back(id);
  }
}

void ShardWrites::send_queued(GroupId id) {
  Shard& shard = shards_[id];
  // Only under a lease, so that without a quorum a write stays unsent and can be refused outright.
  while (!shard.queued.empty() && shard.window_used < kWindow && links_.can_ask(id)) {
    const Write& first = take_queued(shard, kShareOfMessage);
    protocol::PutRun run;
    const auto joins = [&](const Write& write) {
      const auto* put = std::get_if<protocol::Put>(&write);
      return put != nullptr && join(run, *put);
    };
    if (!shard.queued.empty() && joins(first)) {
      while (!shard.queued.empty() && joins(*shard.undecided.at(*shard.queued.begin()).write)) {
        take_queued(shard, 1);
      }
    }
    if (run.blocks.size() > 1) {
      run.floor = floor_of(shard);
      links_.send_soon(id, run);
    } else {
      const auto send_alone = [&](auto write) {
        if constexpr (requires { write.floor; }) {
          write.floor = floor_of(shard);
        }
        links_.send_soon(id, write);
      };
      std::visit(send_alone, first);
    }
  }
}

const ShardWrites::Write& ShardWrites::take_queued(Shard& shard, uint8_t window_share) {
  Entry& entry = shard.undecided.at(shard.queued.extract(shard.queued.begin()).value());
  entry.ever_sent = true;
  entry.window_share = window_share;
  shard.window_used += window_share;
  return *entry.write;
}

// For a shard that has a write of this owner's own.
uint64_t ShardWrites::floor_of(const Shard& shard) const {
  return shard.undecided.lower_bound({state_.self, 0})->first.sequence;
}

}  // namespace poolkv::owner
