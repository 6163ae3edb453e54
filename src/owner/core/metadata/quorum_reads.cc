#include "owner/core/metadata/quorum_reads.h"

namespace poolkv::owner {

using protocol::QuorumReadId;

namespace {

// Voters that abstain wait for their next entry, which comes within milliseconds under load, with
// a heartbeat otherwise, and only after an election if the leader is gone.
constexpr Duration kFirstPause = 2ms;
constexpr Duration kLongestPause = 100ms;

// In a small fleet one master may lead all shards, and its failure delay five times as many keys.
// There are also that many fewer owners to ask.
constexpr size_t kLargestMultiple = 5;
constexpr size_t kLargeFleet = 160;

// While the usual round trip is shorter, the voters have room for whole chains.
constexpr Duration kQuickRoundTrip = HedgePolicy::kLeastDelay / 4;

}  // namespace

void QuorumReads::set_fleet_size(size_t owners) {
  const size_t multiple =
      kLargeFleet / std::clamp(owners, kLargeFleet / kLargestMultiple, kLargeFleet);
  budget_.set_burst(kBudget.burst * static_cast<int>(multiple));
}

void QuorumReads::watch(const Digest& key) {
  if (!watches_.contains(key)) {
    budget_.on_first_attempt();
  }
  const LinkId leader = links_.last_leader(state_.shard_of(key));
  schedule(key, state_.now + (leader != LinkId{} ? hedge_policy_.delay(leader, state_.now) : 0s));
}

void QuorumReads::watch_after_pause(const Digest& key) {
  schedule(key, state_.now + kLongestPause);
}

void QuorumReads::schedule(const Digest& key, Time due) {
  Watch& watch = watches_.try_emplace(key, Watch{Time::max()}).first->second;
  if (!watch.round && due < watch.due) {
    watch.due = due;
    agenda_.emplace(due, key);
  }
}

void QuorumReads::unwatch(const Digest& key) {
  if (const auto watch = watches_.extract(key);
      watch && watch.mapped().round && --rounds_.at(*watch.mapped().round).watched == 0) {
    rounds_.erase(*watch.mapped().round);
  }
}

void QuorumReads::on_leader_replied(GroupId shard, Time sent) {
  if (const LinkId leader = links_.leader(shard); leader != LinkId{}) {
    hedge_policy_.on_answer(leader, sent, state_.now);
  }
}

void QuorumReads::on_answer(LinkId link, const protocol::QuorumAnswer& answer) {
  masters_[link] = answer.master;
  const auto found = rounds_.find(answer.id);
  if (found == rounds_.end()) {
    return;
  }
  Round& round = found->second;
  const auto asked = std::ranges::find(round.awaited, link, &std::pair<LinkId, Time>::first);
  if (asked == round.awaited.end()) {
    return;
  }
  hedge_policy_.on_answer(link, asked->second, state_.now);
  round.awaited.erase(asked);
  round.tally.add(answer);

  const GroupId shard = round.shard;
  links_.witness(shard, answer.term);
  ShardView& view = shards_[shard];
  view.term = std::max({view.term, answer.term, links_.term(shard)});
  if (!answer.voters.empty() && answer.term == view.term) {
    view.voters = answer.voters;
  }
  if (round.tally.has_heard_majority()) {
    take_verdicts(answer.id, view.term);
  }
}

// Whoever hears of one may end or renew the watch on any other key, and so end the round.
void QuorumReads::take_verdicts(QuorumReadId id, Term least_term) {
  const size_t count = rounds_.at(id).keys.size();
  for (size_t position = 0; position < count && rounds_.contains(id); ++position) {
    const Round& round = rounds_.at(id);
    const auto watch = watches_.find(round.keys[position]);
    if (watch == watches_.end() || watch->second.round != id) {
      continue;
    }
    if (const std::optional<protocol::Vote> verdict = round.tally.verdict(position, least_term)) {
      decide(watch->first, id, *verdict);
    }
  }
}

Time QuorumReads::poll() {
  budget_.on_time(state_.now);
  keys_paid_for_ = 0;
  while (!agenda_.empty()) {
    const auto [due, key] = agenda_.top();
    const auto found = watches_.find(key);
    const bool is_current = found != watches_.end() && found->second.due == due;
    if (is_current && due > state_.now) {
      break;
    }
    agenda_.pop();
    if (is_current) {
      Watch& watch = found->second;
      watch.round ? continue_round(key, watch) : begin_round(key, watch);
    }
  }
  send_new_rounds();
  return agenda_.empty() ? Time::max() : agenda_.top().first;
}

void QuorumReads::begin_round(const Digest& key, Watch& watch) {
  const GroupId shard = state_.shard_of(key);
  const LinkId leader = links_.leader(shard);
  if (leader != LinkId{}) {
    hedge_policy_.on_overdue(leader, state_.now);
  }
  // With the leader's link down this is the first attempt, and the leader cannot be merely busy.
  if (links_.last_leader(shard) != LinkId{}) {
    if (!can_afford(key)) {
      watch.due = Time::max();
      if (const Time failed = failure_time(key); failed > state_.now) {
        schedule(key, failed);
      }
      return;
    }
    pay_for(key);
  }
  const auto [begun, is_new] = new_rounds_.try_emplace(shard, next_id_);
  next_id_ = is_new ? successor(next_id_) : next_id_;
  watch.round = begun->second;
  Round& round = rounds_.try_emplace(*watch.round, Round{shard}).first->second;
  round.keys.push_back(key);
  ++round.watched;
  if (round.keys.size() == protocol::kMaxQuorumKeys) {
    send_new_rounds();
  }
  back_off(key, watch);
}

void QuorumReads::send_new_rounds() {
  for (const auto& [shard, id] : std::exchange(new_rounds_, {})) {
    if (const auto round = rounds_.find(id); round != rounds_.end()) {
      ask_voters(id, round->second, /*except=*/links_.leader(shard));
    }
  }
}

void QuorumReads::continue_round(const Digest& key, Watch& watch) {
  Round& round = rounds_.at(*watch.round);
  if (state_.now >= failure_time(key) && round.tally.has_heard_majority()) {
    decide(key, *watch.round, protocol::Ending{});
    return;
  }
  round.is_overdue = watch.pause > kFirstPause;
  if (std::exchange(round.continued, state_.now) != state_.now && can_afford(key) &&
      ask_voters(*watch.round, round, /*except=*/LinkId{})) {
    pay_for(key);
  }
  back_off(key, watch);
}

void QuorumReads::back_off(const Digest& key, Watch& watch) {
  watch.pause = std::clamp(2 * watch.pause, kFirstPause, kLongestPause);
  watch.due = state_.now + watch.pause + hedge_policy_.usual_round_trip();
  if (const Time failed = failure_time(key); failed > state_.now) {
    watch.due = std::min(watch.due, failed);
  }
  agenda_.emplace(watch.due, key);
}

bool QuorumReads::can_afford(const Digest& key) const {
  return state_.now >= failure_time(key) ? keys_paid_for_ > 0 || budget_.allows_retry()
                                         : budget_.is_nearly_full();
}

// The keys that are due together reach each voter in one frame, and a prefix is of no use without
// all of them. So where only the leader is at fault, they cost what one does.
void QuorumReads::pay_for(const Digest& key) {
  const Duration round_trip = hedge_policy_.usual_round_trip();
  if (state_.now < failure_time(key) || round_trip == 0s || round_trip >= kQuickRoundTrip) {
    budget_.on_retry();
    return;
  }
  if (keys_paid_for_ == 0) {
    budget_.on_retry();
    keys_paid_for_ = protocol::kMaxChainKeys;
  }
  --keys_paid_for_;
}

// When the key's leader will be taken to have failed, if it stays silent.
Time QuorumReads::failure_time(const Digest& key) const {
  const std::optional<Time> since = links_.leaderless_since(state_.shard_of(key));
  return since.value_or(state_.now) + HedgePolicy::kFailedAfter;
}

void QuorumReads::decide(Digest key, QuorumReadId id, const protocol::Vote& verdict) {
  unwatch(key);
  decided_(key, id, verdict);
}

// A master is asked again only once it has answered, so nothing piles up at one that has stopped.
bool QuorumReads::ask_voters(QuorumReadId id, Round& round, LinkId except) {
  const size_t awaited_before = round.awaited.size();
  const GroupId shard = round.shard;
  // The shard may have moved to other masters.
  const bool asks_all = round.is_overdue && !round.tally.has_heard_majority();
  for (const LinkId link : links_.all()) {
    if (link != except && (asks_all || may_be_voter(link, shard)) &&
        std::ranges::count(round.awaited, link, &std::pair<LinkId, Time>::first) == 0) {
      round.awaited.emplace_back(link, state_.now);
      links_.send_to(link, protocol::QuorumLookup{
                               id, state_.self, shard, round.keys.front(), links_.change_id(shard),
                               std::vector(round.keys.begin() + 1, round.keys.end())});
    }
  }
  return round.awaited.size() > awaited_before;
}

bool QuorumReads::may_be_voter(LinkId link, GroupId shard) {
  const std::vector<MasterId>& voters = shards_[shard].voters;
  const auto master = masters_.find(link);
  return voters.empty() || master == masters_.end() ||
         std::ranges::count(voters, master->second) > 0;
}

}  // namespace poolkv::owner
