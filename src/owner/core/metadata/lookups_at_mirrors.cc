// The part of Lookups that asks mirrors: for a chain, and for fetches into the pool.
#include "base/sabotage.h"
#include "owner/core/metadata/lookups.h"

namespace poolkv::owner {

// What the mirrors leave undecided goes to the leaders. The first answer for each key counts.
class Lookups::ChainAtMirrors final : public MirrorReads::Asker,
                                      public std::enable_shared_from_this<ChainAtMirrors> {
 public:
  ChainAtMirrors(Lookups& lookups, std::vector<Digest> keys, Time deadline, DoneAt done,
                 Options options)
      : lookups_(lookups),
        keys_(std::move(keys)),
        is_answered_(keys_.size()),
        deadline_(deadline),
        done_(std::move(done)),
        options_(std::move(options)) {}

  std::span<const Digest> keys() const { return keys_; }

  void on_verdict(size_t position, const protocol::Vote& verdict) override {
    if (is_answered_[position]) {
      return;
    }
    const auto* present = std::get_if<protocol::Present>(&verdict);
    if (present == nullptr) {
      lookups_.misses_.add(keys_[position], lookups_.context_.now);
      conclude(position, {.is_from_mirror = true});
      return;
    }
    Hold copy = lookups_.copies_.find(present->value.id);
    if (lookups_.lacks_own_copy(*present, copy)) {
      lookups_.ask({.key = keys_[position], .is_use = true}, deadline_,
                   std::bind_front(&ChainAtMirrors::conclude, shared_from_this(), position),
                   options_);
      return;
    }
    const protocol::Found found = found_of(*present);
    conclude(position, {.found = &found, .copy = std::move(copy), .is_from_mirror = true});
  }

  void on_undecided(std::vector<uint16_t> positions) override {
    std::vector<Digest> keys;
    keys.reserve(positions.size());
    for (const uint16_t position : positions) {
      keys.push_back(keys_[position]);
    }
    auto done = [self = shared_from_this(), positions = std::move(positions)](
                    size_t index, const Answer& answer) {
      self->conclude(positions[index], answer);
    };
    lookups_.probe_leaders(std::move(keys), deadline_, std::move(done), options_);
  }

 private:
  void conclude(size_t position, const Answer& answer) {
    if (!is_answered_[position]) {
      is_answered_[position] = true;
      done_(position, answer);
    }
  }

  Lookups& lookups_;
  const std::vector<Digest> keys_;
  std::vector<bool> is_answered_;
  const Time deadline_;
  const DoneAt done_;
  const Options options_;
};

// Pending keys. Their lookups in flight stay so, and bring the grants later.
class Lookups::HedgeAtMirrors final : public MirrorReads::Asker {
 public:
  HedgeAtMirrors(Lookups& lookups, std::vector<Digest> keys)
      : lookups_(lookups), keys_(std::move(keys)), last_waiter_(lookups.waiters_so_far_) {}

  std::span<const Digest> keys() const { return keys_; }

  void on_verdict(size_t position, const protocol::Vote& verdict) override {
    const bool is_miss = std::holds_alternative<protocol::Absent>(verdict);
    const Waiters served = lookups_.take(keys_[position], [&](const Waiter& waiter) {
      return waiter.options.mirrors != MirrorsTurn::kNever &&
             (waiter.number <= last_waiter_ || !enforced(Safeguard::kFreshMirrorAnswer)) &&
             (!is_miss || waiter.options.takes_unsettled ||
              !enforced(Safeguard::kMirrorsMissIsInexact));
    });
    if (is_miss && !served.empty()) {
      lookups_.misses_.add(keys_[position], lookups_.context_.now);
    }
    if (is_miss) {
      lookups_.turn_to_leader(keys_[position]);
    }
    lookups_.serve_without_grant(served, verdict, {.is_from_mirror = true});
  }

  void on_undecided(std::vector<uint16_t> positions) override {
    for (const uint16_t position : positions) {
      lookups_.turn_to_leader(keys_[position]);
    }
  }

 private:
  Lookups& lookups_;
  const std::vector<Digest> keys_;
  const uint64_t last_waiter_;  // Later ones may not be served by an answer to this question.
};

void Lookups::probe(std::vector<Digest> keys, Time deadline, DoneAt done, Options options) {
  options.takes_quorum = true;
  const MirrorReads::Options wanted{.takes_absent = options.takes_unsettled};
  const auto chain = std::make_shared<ChainAtMirrors>(*this, std::move(keys), deadline,
                                                      std::move(done), std::move(options));
  mirrors_.ask(chain->keys(), wanted, chain);
}

void Lookups::schedule_hedge(const Digest& key, Pending& pending, MirrorsTurn turn) {
  const GroupId shard = context_.shard_of(key);
  const bool waits = turn == MirrorsTurn::kIfLeaderIsLate && links_.can_ask(shard) &&
                     !links_.leaderless_since(shard);
  const Time due = context_.now + (waits ? mirrors_.patience_with_leader() : 0s);
  if (due < pending.hedge_at) {
    pending.hedge_at = due;
    hedges_.emplace(due, key);
  }
}

// For those who have asked the mirrors first, in vain.
void Lookups::turn_to_leader(const Digest& key) {
  if (Pending* pending = find(key); pending != nullptr && !pending->sent) {
    send(key, *pending);
    if (wants_quorum(*pending)) {
      quorum_.watch(key);
    }
  }
}

Time Lookups::send_hedges() {
  std::vector<Digest> keys;
  for (; !hedges_.empty() && keys.size() < protocol::kMaxQuestionKeys; hedges_.pop()) {
    const auto [due, key] = hedges_.top();
    Pending* const pending = find(key);
    if (pending == nullptr || pending->hedge_at != due) {
      continue;
    }
    if (due > context_.now) {
      break;
    }
    pending->hedge_at = Time::max();
    // Mirrors abstain on a key that the leader holds back.
    if (!pending->withheld_from && !pending->waiters.empty()) {
      keys.push_back(key);
    }
  }
  if (!keys.empty()) {
    const auto hedge = std::make_shared<HedgeAtMirrors>(*this, std::move(keys));
    mirrors_.ask(hedge->keys(), {.takes_absent = true, .is_for_pool = true}, hedge);
  }
  return hedges_.empty() ? Time::max() : hedges_.top().first;
}

}  // namespace poolkv::owner
