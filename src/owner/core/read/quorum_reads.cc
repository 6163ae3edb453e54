#include "owner/core/read/quorum_reads.h"

namespace poolkv::owner {

using protocol::QuorumReadId;

namespace {

// Voters that abstain wait for their next entry, which comes within milliseconds under load, with
// a heartbeat otherwise, and only after an election if the leader is gone.
constexpr Duration kFirstPause = 2ms;
constexpr Duration kLongestPause = 100ms;

}  // namespace

void QuorumReads::watch(const Digest& key) {
  const LinkId leader = links_.leader(state_.shard_of(key));
  schedule(key, state_.now + (leader != LinkId{} ? hedge_policy_.delay(leader) : 0s));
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
  if (const auto watch = watches_.extract(key); watch && watch.mapped().round) {
    rounds_.erase(*watch.mapped().round);
    unheard_.erase(*watch.mapped().round);
  }
  held_back_.erase(key);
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
  if (round.tally.has_heard_majority()) {
    unheard_.erase(answer.id);
  }

  const Digest key = round.key;
  const GroupId shard = state_.shard_of(key);
  ShardView& view = shards_[shard];
  view.term = std::max({view.term, answer.term, links_.term(shard)});
  if (!answer.voters.empty() && answer.term == view.term) {
    view.voters = answer.voters;
  }
  if (const std::optional<protocol::Vote> verdict = round.tally.verdict(view.term)) {
    unwatch(key);
    decided_(key, answer.id, *verdict);
  }
}

Time QuorumReads::poll() {
  while (!held_back_.empty() && unheard_.size() < kMostUnheardRounds) {
    const Digest key = held_back_.extract(held_back_.begin()).value();
    go_on(key, watches_.at(key));
  }
  while (!agenda_.empty()) {
    const auto [due, key] = agenda_.top();
    const auto found = watches_.find(key);
    const bool is_current = found != watches_.end() && found->second.due == due;
    if (is_current && due > state_.now) {
      return due;
    }
    agenda_.pop();
    if (is_current) {
      go_on(key, found->second);
    }
  }
  return Time::max();
}

void QuorumReads::go_on(const Digest& key, Watch& watch) {
  if (!watch.round && unheard_.size() >= kMostUnheardRounds) {
    held_back_.insert(key);
    return;
  }
  const Time failed_at = links_.leaderless_since(state_.shard_of(key)).value_or(state_.now) +
                         HedgePolicy::kFailedAfter;
  if (!watch.round) {
    begin_round(key, watch);
  } else if (Round& round = rounds_.at(*watch.round);
             state_.now < failed_at || !round.tally.has_heard_majority()) {
    ask_voters(*watch.round, round, /*except=*/LinkId{});
  } else {
    const QuorumReadId id = *watch.round;
    unwatch(key);
    decided_(key, id, protocol::Ending{});
    return;
  }
  Duration& pause = rounds_.at(*watch.round).pause;
  pause = std::min(2 * pause, kLongestPause);
  watch.due = state_.now + std::max(pause, hedge_policy_.usual_delay());
  watch.due = failed_at > state_.now ? std::min(watch.due, failed_at) : watch.due;
  agenda_.emplace(watch.due, key);
}

void QuorumReads::begin_round(const Digest& key, Watch& watch) {
  const LinkId leader = links_.leader(state_.shard_of(key));
  if (leader != LinkId{}) {
    hedge_policy_.on_overdue(leader, state_.now);
  }
  watch.round = std::exchange(next_id_, successor(next_id_));
  unheard_.insert(*watch.round);
  Round& round = rounds_[*watch.round] = {.key = key, .pause = kFirstPause / 2};
  ask_voters(*watch.round, round, /*except=*/leader);
}

// A master is asked again only once it has answered, so nothing piles up at one that has stopped.
void QuorumReads::ask_voters(QuorumReadId id, Round& round, LinkId except) {
  const GroupId shard = state_.shard_of(round.key);
  // The shard may have moved to other masters.
  const bool asks_all = round.pause > kFirstPause && !round.tally.has_heard_majority();
  for (const LinkId link : links_.all()) {
    if (link != except && (asks_all || may_be_voter(link, shard)) &&
        std::ranges::count(round.awaited, link, &std::pair<LinkId, Time>::first) == 0) {
      round.awaited.emplace_back(link, state_.now);
      links_.send_to(link, protocol::QuorumLookup{id, state_.self, shard, round.key});
    }
  }
}

bool QuorumReads::may_be_voter(LinkId link, GroupId shard) {
  const std::vector<MasterId>& voters = shards_[shard].voters;
  const auto master = masters_.find(link);
  return voters.empty() || master == masters_.end() ||
         std::ranges::count(voters, master->second) > 0;
}

}  // namespace poolkv::owner
