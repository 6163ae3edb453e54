#include "consensus/leader.h"

#include "base/sabotage.h"
#include "consensus/leadership/reach.h"
#include "consensus/raft/quorum.h"
#include "consensus/timing.h"

namespace poolkv::consensus {
namespace {

constexpr Duration kDeafAfter = 300ms;  // See Beat.
// A new term costs every owner its grants, so a leader whose lease has lapsed only pauses at first.
constexpr Duration kLongestPause = 1s;
// One that is only answered late goes sooner, so that its successor renews the owners' leases in
// time.
constexpr Duration kLongestLateness = 300ms;
constexpr Duration kHandoverLimit = 300ms;
// Saving a large snapshot keeps a follower from answering, but it still needs the log.
constexpr Duration kLogKeptFor = 10s;
// A busy follower is often a beat behind, which is no reason to alarm an operator.
constexpr Duration kSoundFor = 1s;
// A lease that rested on promises as late as this would end before the next one came.
constexpr Duration kLatePromise = kLeaderLease - 2 * kTick;
// A follower whose promises are this far behind the others' has a slower machine or link.
constexpr Duration kTrailing = 125ms;
// By then a follower has forgotten the reachable voters that were lost along with this leader's.
constexpr Duration kLongestBlockage = 2s;
constexpr uint64_t kMaxUncommittedBytes = 4 * kMiB;

}  // namespace

Leader::Leader(Context& context, GroupId group, StateMachine& machine, ReplicaState& state,
               Raft& raft, const LaggingReplicas& lagging_replicas, Time now)
    : context_(context),
      group_(group),
      machine_(machine),
      state_(state),
      raft_(raft),
      lagging_replicas_(lagging_replicas),
      term_(state.term()),
      member_changes_(context, group, state, raft, followers_),
      elected_(now),
      give_up_at_(now + kLongestPause),
      could_commit_(now),
      applied_at_last_beat_(state.finished()) {
  ++context_.counters.terms_led;
  beat(now);
}

Time Leader::sure_until() const {
  if (phase_ != Phase::kServing) {
    return {};
  }
  return enforced(Safeguard::kLeaderLease) ? lease_end_ : Time::max();
}

bool Leader::has_transfer_target(Time now) const {
  return consensus::has_transfer_target(situation(now));
}

bool Leader::propose(ByteSpan entry) {
  if (phase_ != Phase::kServing || state_.unapplied_bytes() > kMaxUncommittedBytes ||
      context_.log.is_backed_up()) {
    return false;
  }
  raft_.propose({.data = Bytes(entry.begin(), entry.end())});
  return true;
}

LogIndex Leader::first_needed(Time now) const {
  LogIndex first = successor(state_.applied().index);
  for (const auto& [master, follower] : followers_) {
    if (now < follower.promised + kLogKeptFor && !follower.catch_up.is_wanted()) {
      first = std::min(first, follower.needs_from);
    }
  }
  return first;
}

void Leader::on_promise(MasterId from, const Promise& promise, Time now) {
  if (promise.term != term_ || promise.sent > now) {
    return;
  }
  Follower& follower = followers_[from];
  follower.heard = now;
  follower.candidacy.on_answer(promise);
  if (promise.sent == Time{}) {
    return;
  }
  if (!follower.has_promised_until(promise.sent)) {
    follower.candidacy.on_gap();
  }
  if (promise.sent + kTrailing < quorum_time(&Follower::promised, now)) {
    follower.candidacy.trailed_at = now;
  }
  follower.candidacy.on_promise(promise, misses_any(situation(now), promise.lagging_replicas), now);
  if (promise.keeps_up && promise.would_lead && now < promise.sent + kLatePromise) {
    follower.sound_until = now + kSoundFor;
  }
  follower.promised = std::max(follower.promised, promise.sent);
  if (promise.can_write) {
    follower.could_write = std::max(follower.could_write, promise.sent);
  }
  follower.keeps_up = promise.keeps_up;
  if (promise.needs_snapshot && !follower.catch_up.is_under_way()) {
    follower.catch_up.want();
  }
  follower.needs_from = std::max(follower.needs_from, successor(promise.applied));
  renew_lease();
}

Time Leader::quorum_time(Time Follower::*which, Time own) {
  const std::vector<MasterId>& voters = state_.membership().voters;
  const auto time_of = [&](MasterId voter) {
    return voter == context_.options.self ? own : followers_[voter].*which;
  };
  Time reached{};
  for (const MasterId voter : voters) {
    if (const Time time = time_of(voter);
        time > reached && has_quorum(voters, [&](MasterId any) { return time_of(any) >= time; })) {
      reached = time;
    }
  }
  return reached;
}

void Leader::renew_lease() {
  const Time promised = quorum_time(&Follower::promised, Time::max() - 1h);
  lease_end_ = promised == Time{} ? Time{} : promised + kLeaderLease;
}

void Leader::on_query(MasterId from, const Query& query) {
  if (phase_ != Phase::kServing) {
    return;
  }
  if (state_.membership().role_of(from) == Role::kNone) {
    const LogSummary farewell{.term = term_,
                              .last = state_.applied(),
                              .applied = state_.applied(),
                              .voters = state_.membership().voters,
                              .membership_history = state_.applied_membership_history()};
    context_.peers.send(from, {group_, Dismiss{query.life, farewell}});
    return;
  }
  if (query.admitted) {
    return;
  }
  if (!followers_[from].admission.is_for(query.life)) {
    forget(from);
    followers_[from].admission = {query.life, state_};
    raft_.propose({});
  }
  if (const std::optional<Admit> admit = followers_[from].admission.answer(state_)) {
    context_.peers.send(from, {group_, *admit});
  }
}

void Leader::forget(MasterId follower) {
  followers_.erase(follower);
  if (take_over_ && take_over_->to == follower) {
    take_over_.reset();
  }
  raft_.forget(follower);
}

void Leader::on_applied(Time now) {
  member_changes_.on_applied();
  renew_lease();  // The voters may have changed, and a lone voter's lease has no end.
  // The voters that elected this replica had all waited out their promises to the last leader.
  if (phase_ == Phase::kElected && state_.applied().term == term_) {
    phase_ = Phase::kServing;
    machine_.lead(term_, now);
  }
}

// Raft's own heartbeat finds what a follower lacks, and tells it of commits and of who leads. It
// has nothing to do once all have answered the last beat with the whole log applied.
bool Leader::is_at_rest() const {
  const Membership& members = state_.membership();
  const auto has_everything = [&](MasterId master) {
    const auto found = followers_.find(master);
    return master == context_.options.self ||
           (found != followers_.end() && found->second.promised == last_beat_ &&
            found->second.keeps_up && found->second.needs_from > state_.last().index);
  };
  return phase_ == Phase::kServing && std::ranges::all_of(members.voters, has_everything) &&
         std::ranges::all_of(members.learners, has_everything);
}

void Leader::beat(Time now) {
  const Membership& members = state_.membership();
  std::erase_if(followers_, [&](const auto& follower) {
    return members.role_of(follower.first) == Role::kNone;
  });
  renew_lease();
  const Time heard = std::max({quorum_time(&Follower::heard, now), elected_, context_.awake_since});
  const bool is_deaf = now - heard > kDeafAfter + context_.patience;
  if (!is_deaf && !is_at_rest()) {
    raft_.heartbeat();
  }
  last_beat_ = now;
  const Beat beat{term_, is_deaf ? Time{} : now,
                  std::exchange(applied_at_last_beat_, state_.finished())};
  if (phase_ == Phase::kHandingOver) {
    if (transfer_target_) {
      context_.peers.send(*transfer_target_, {group_, Bequest{term_}});
    }
    if (take_over_) {
      context_.peers.send(take_over_->to, {group_, *take_over_});
    }
    return;
  }
  for (const auto* masters : {&members.voters, &members.learners}) {
    for (const MasterId master : *masters) {
      if (master != context_.options.self) {
        context_.peers.send(master, {group_, state_.descent(master, context_.witnesses[group_])});
        context_.peers.send(master, {group_, beat});
      }
    }
  }
}

void Leader::tick(Time now) {
  if (phase_ != Phase::kHandingOver) {
    // A lone voter's lease has no end, but the group may grow. One that was over before its
    // promises came counts for nothing, or a leader that hears everything late would stay and never
    // serve.
    const Time sure_until = lease_end_ > now ? std::min(lease_end_, now + kLeaderLease) : Time{};
    give_up_at_ =
        std::max({give_up_at_, sure_until + kLongestPause, context_.awake_since + kOwnStall});
  }
  if (now >= give_up_at_ + context_.patience &&
      (enforced(Safeguard::kLeaderLease) || phase_ != Phase::kServing)) {
    context_.counters.steps_down += phase_ != Phase::kHandingOver ? 1 : 0;
    raft_.step_down();
    return;
  }
  // Before it serves too: the followers that it needs for its first commit may be far behind.
  for (auto& [master, follower] : followers_) {
    send_snapshot(master, follower, now);
  }
  could_write_ = context_.log.is_stalled() ? could_write_ : now;
  could_commit_ = std::max(could_commit_, quorum_time(&Follower::could_write, could_write_));
  if (phase_ == Phase::kServing) {
    compare_reach(now);
  }
  Situation at = situation(now);
  at.is_blocked = is_blocked(now);
  at.is_late = is_late(now);
  if (const std::optional<Transfer> transfer = choose_transfer(at, context_.random)) {
    hand_over(*transfer, now);
  } else if (phase_ == Phase::kServing) {
    member_changes_.move_toward_placement(
        machine_.has_outrun_placement() && enforced(Safeguard::kDoubtOldPlacement), now);
  }
}

void Leader::on_chunk_taken(MasterId from, const ChunkTaken& taken, Time now) {
  followers_[from].catch_up.on_taken(taken, now);
}

void Leader::send_snapshot(MasterId master, Follower& follower, Time now) {
  CatchUp& catch_up = follower.catch_up;
  if (catch_up.is_under_way()) {
    if (catch_up.advance(follower.promised, now)) {
      raft_.snapshot_ended(master);
    }
  } else if (catch_up.is_wanted() && follower.has_promised_until(now) &&
             SnapshotSender::has_room(context_)) {
    follower.needs_from = successor(state_.applied().index);
    catch_up.begin(
        std::make_unique<SnapshotSender>(context_, group_, term_, master, state_.snapshot(), now));
  }
}

Situation Leader::situation(Time now) const {
  return {.context = context_,
          .group = group_,
          .members = state_.membership(),
          .followers = followers_,
          .lagging_replicas = lagging_replicas_,
          .elected = elected_,
          .poor_reach_since = poor_reach_since_,
          .lacks_a_few_callers = short_reach_.unseats_leader(),
          .is_serving = phase_ == Phase::kServing,
          .now = now};
}

// A follower whose disk has stalled still promises, so the lease can outlast all commits. Where no
// disk has stalled, the two times are the same, however late the followers answer.
bool Leader::is_blocked(Time now) {
  return phase_ != Phase::kHandingOver && quorum_time(&Follower::promised, now) >
                                              could_commit_ + kLongestBlockage + context_.patience;
}

bool Leader::is_late(Time now) {
  const bool is_answered = now < quorum_time(&Follower::heard, now) + kOwnStall;
  keep_since(late_since_, now >= lease_end_ && is_answered && !context_.is_short_of_cores(now),
             now);
  return late_since_ && now >= *late_since_ + kLongestLateness + context_.patience;
}

void Leader::compare_reach(Time now) {
  const uint32_t best = best_reach(situation(now));
  const uint32_t usual = usual_reach(situation(now));
  for (auto& [master, follower] : followers_) {
    Candidacy& candidacy = follower.candidacy;
    // A far poorer reach bars it anyway, and should not go on doing so once it is over.
    const bool is_good = is_good_reach(candidacy.reach, best);
    candidacy.short_reach.on_tick(is_good && candidacy.reach < usual);
    if (!is_good || candidacy.short_reach.bars_target()) {
      candidacy.lacked_reach_at = now;
    }
  }
  keep_since(poor_reach_since_, is_poor_reach(context_.reach, best), now);
  short_reach_.on_tick(context_.reach < usual && !context_.is_short_of_cores(now));
}

// The target's election overrides the followers' promises, however late it comes. So the lease
// is given up first, and for the rest of the term.
void Leader::hand_over(const Transfer& transfer, Time now) {
  if (!transfer.trouble.empty()) {
    context_.counters.last_trouble = transfer.trouble;
    context_.fitness.on_relieved(now);
    ++context_.counters.reliefs;
  }
  stop_serving();
  transfer_target_ = transfer.target;
  context_.peers.send(transfer.target, {group_, Bequest{term_}});
  raft_.hand_over(transfer.target);
  if (late_since_) {  // Raft would first wait to hear that the target has what it has been sent.
    take_over_ = RaftMessage{.type = RaftType::kTimeoutNow,
                             .from = context_.options.self,
                             .to = transfer.target,
                             .term = term_};
  }
  give_up_at_ = now + kHandoverLimit;
  context_.next_rebalance = now + kTick;
  ++context_.counters.handovers;
}

void Leader::stop_serving() {
  if (std::exchange(phase_, Phase::kHandingOver) == Phase::kServing) {
    machine_.follow();
  }
}

}  // namespace poolkv::consensus
