#include "consensus/leader.h"

#include "base/codec.h"
#include "base/sabotage.h"
#include "consensus/election/reach.h"
#include "consensus/placement.h"
#include "consensus/raft/quorum.h"
#include "consensus/timing.h"

namespace poolkv::consensus {
namespace {

constexpr Duration kDeafAfter = 300ms;  // See Beat.
// A new term costs every owner its grants, so a leader whose lease has lapsed only pauses at first.
constexpr Duration kLongestPause = 1s;
constexpr Duration kHandoverLimit = 300ms;
// A change of leader costs every owner its grants, so a preferred master first has to stay well.
constexpr Duration kProbation = 1s;
// Longer between two stand-ins, or overwrites would wait out the old leases twice in one failover.
constexpr Duration kStandInsProbation = 5s;
// Saving a large snapshot keeps a follower from answering, but it still needs the log.
constexpr Duration kLogKeptFor = 10s;
// A busy follower is often a beat behind, which is no reason to alarm an operator.
constexpr Duration kSoundFor = 1s;
// A lease that rested on promises as late as this would end before the next one came.
constexpr Duration kLatePromise = kLeaderLease - 2 * kTick;
// For so long without a break, poor reach may be put down to a want of cores.
constexpr Duration kLongestExcuse = 30s;
// By then a follower has forgotten the reachable voters that were lost along with this leader's.
constexpr Duration kLongestBlockage = 2s;
// Long enough to settle fences and serve, between two handovers that will probably fail.
constexpr Duration kLeadBeforeRetry = 5s;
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
      elected_(now),
      give_up_at_(now + kLongestPause),
      could_commit_(now),
      applied_at_last_beat_(state.finished()),
      voters_(state.membership().voters),
      former_voters_(voters_) {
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
  return std::ranges::any_of(state_.membership().voters,
                             [&](MasterId voter) { return could_lead(voter, {}, now); });
}

std::vector<MasterId> Leader::possible_voters() const {
  std::vector<MasterId> voters = voters_;
  std::ranges::copy_if(former_voters_, std::back_inserter(voters),
                       [&](MasterId voter) { return !contains(voters_, voter); });
  return voters;
}

std::vector<MasterId> Leader::sound_voters(Time now) const {
  // Two disks that share a vote would be counted as two, and so make a group seem stronger.
  const std::optional<MasterId> outgoing = outgoing_voter(possible_voters());
  std::vector<MasterId> voters = voters_;
  std::erase_if(voters, [&](MasterId voter) {
    if (!contains(former_voters_, voter) || (outgoing && have_same_name(voter, *outgoing))) {
      return true;
    }
    if (voter == context_.options.self) {
      return !context_.would_lead;
    }
    const auto follower = followers_.find(voter);
    return follower == followers_.end() || now >= follower->second.sound_until;
  });
  return voters;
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
    if (now < follower.promised + kLogKeptFor && !follower.needs_snapshot) {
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
  follower.is_steady = promise.is_steady;
  follower.gets_its_cores = promise.gets_its_cores;
  follower.failed_as_transfer_target = promise.failed_as_transfer_target;
  if (promise.sent == Time{}) {
    return;
  }
  const bool is_unbroken = promise.sent < follower.promised + kLeaderLease;
  if (!promise.keeps_up || !promise.would_lead || !promise.is_backed) {
    follower.would_lead_since.reset();
  } else if (!follower.would_lead_since || !is_unbroken) {
    follower.would_lead_since = now;
  }
  if (promise.keeps_up && promise.would_lead && now < promise.sent + kLatePromise) {
    follower.sound_until = now + kSoundFor;
  }
  follower.promised = std::max(follower.promised, promise.sent);
  if (promise.can_write) {
    follower.could_write = std::max(follower.could_write, promise.sent);
  }
  follower.keeps_up = promise.keeps_up;
  follower.is_backed = promise.is_backed;
  follower.reach = promise.reach;
  follower.lagging_replicas = promise.lagging_replicas;
  if (!has_lagging_replica_beyond(promise.lagging_replicas, lagging_replicas_.in_touch(now),
                                  context_.options.self)) {
    follower.reaches_missed_lagging_replica_since.reset();
  } else if (!follower.reaches_missed_lagging_replica_since || !is_unbroken) {
    follower.reaches_missed_lagging_replica_since = now;
  }
  follower.needs_snapshot |= promise.needs_snapshot && !follower.sender && !follower.snapshot_sent;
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
  if (followers_[from].rejoining != query.life) {
    forget(from);
    followers_[from].rejoining = query.life;
    followers_[from].marker_after = state_.last().index;
    raft_.propose({});
  }
  admit_if_marked(from, followers_[from]);
}

void Leader::admit_if_marked(MasterId master, const Follower& follower) {
  if (follower.rejoining && state_.applied().index > follower.marker_after) {
    context_.peers.send(master, {group_, Admit{*follower.rejoining, state_.applied(),
                                               state_.applied_membership_history()}});
  }
}

void Leader::forget(MasterId follower) {
  followers_.erase(follower);
  if (take_over_ && take_over_->to == follower) {
    take_over_.reset();
  }
  raft_.forget(follower);
}

// That an entry is committed reaches a disk only with a later entry. Until then a restart finds the
// former voters, and an idle group would stay so for ever.
void Leader::seal_changes() {
  if (state_.membership().voters != voters_) {
    former_voters_ = std::exchange(voters_, state_.membership().voters);
    seal_after_ = state_.last().index;
    if (enforced(Safeguard::kSealChanges)) {
      raft_.propose({});
    }
  }
  if (state_.applied().index > seal_after_ || !enforced(Safeguard::kSealChanges)) {
    former_voters_ = voters_;
  }
}

void Leader::on_applied(Time now) {
  seal_changes();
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
    raft_.step_down();
    return;
  }
  // Before it serves too: the followers that it needs for its first commit may be far behind.
  for (auto& [master, follower] : followers_) {
    send_snapshot(master, follower, now);
  }
  could_write_ = context_.log.is_stalled() ? could_write_ : now;
  could_commit_ = std::max(could_commit_, quorum_time(&Follower::could_write, could_write_));
  if (const auto target = is_blocked(now) ? choose_target_if_blocked(now) : std::nullopt) {
    note_relief(now);
    hand_over(*target, now);
  }
  if (phase_ != Phase::kServing) {
    return;
  }
  compare_reach(now);
  if (const auto successor = choose_successor(now)) {
    if (context_.fitness.is_starved() || is_unreached(now) || context_.log.is_stalled()) {
      note_relief(now);
    }
    hand_over(*successor, now);
  } else if (!state_.is_changing_members()) {
    move_toward_placement(now);
  }
}

void Leader::on_chunk_taken(MasterId from, const ChunkTaken& taken, Time now) {
  Follower& follower = followers_[from];
  if (follower.sender) {
    follower.sender->on_taken(taken, now);
  }
}

void Leader::send_snapshot(MasterId master, Follower& follower, Time now) {
  if (follower.sender) {
    follower.sender->fill_window(now);
    if (follower.sender->is_done() || follower.sender->has_failed(follower.promised, now)) {
      follower.sender.reset();
      follower.snapshot_sent = now;
    }
  } else if (follower.snapshot_sent) {
    // It answers no beat while it saves a snapshot, and acknowledges the snapshot first.
    if (follower.promised > *follower.snapshot_sent + 4 * kTick) {
      follower.snapshot_sent.reset();
      raft_.snapshot_ended(master);
    }
  } else if (follower.needs_snapshot && now < follower.promised + kLeaderLease &&
             SnapshotSender::has_room(context_)) {
    follower.needs_snapshot = false;
    follower.needs_from = successor(state_.applied().index);
    follower.sender =
        std::make_unique<SnapshotSender>(context_, group_, term_, master, state_.snapshot(), now);
  }
}

void Leader::move_toward_placement(Time now) {
  const auto placement = context_.placements.find(group_);
  if (!context_.placements_are_current || placement == context_.placements.end()) {
    return;
  }
  const std::vector<MasterId> connected = context_.network.connected();
  std::vector<MasterId> keeping_up{context_.options.self};
  for (const auto& [master, follower] : followers_) {
    if (follower.keeps_up && now < follower.promised + kLeaderLease &&
        contains(connected, master)) {
      keeping_up.push_back(master);
    }
  }
  if (!context_.hears_root && group_ != kRootGroup) {  // Then only successors may get votes.
    const std::vector<MasterId>& voters = state_.membership().voters;
    std::erase_if(keeping_up, [&](MasterId master) { return !has_name_of(voters, master); });
  }
  GroupPlacement wanted = placement->second;
  for (const auto& [master, until] : context_.stranded) {
    if (group_ == kRootGroup && now < until && !contains(wanted.voters, master) &&
        !contains(wanted.observers, master)) {
      wanted.observers.push_back(master);
    }
  }
  auto change = next_change(state_.membership(), wanted, context_.options.self, keeping_up);
  if (change) {
    change->change_id = context_.random.next() | 1;
    raft_.propose({.changes_members = true, .data = encode(*change)});
  }
}

// A follower whose disk has stalled still promises, so the lease can outlast all commits. Where no
// disk has stalled, the two times are the same, however late the followers answer.
bool Leader::is_blocked(Time now) {
  return phase_ != Phase::kHandingOver && quorum_time(&Follower::promised, now) >
                                              could_commit_ + kLongestBlockage + context_.patience;
}

// Any that could commit will do, since it can pass the group on. Without one this leader stays, as
// it can still answer lookups.
std::optional<MasterId> Leader::choose_target_if_blocked(Time now) const {
  std::vector<MasterId> able = state_.membership().voters;
  std::erase_if(able, [&](MasterId voter) { return !could_commit(voter, now); });
  return choose_last_resort(able, now);
}

void Leader::compare_reach(Time now) {
  uint32_t best = context_.would_lead ? context_.reach : 0;
  for (const auto& [master, follower] : followers_) {
    best = std::max(best, would_lead(master, {}, now) ? follower.reach : 0);
  }
  for (auto& [master, follower] : followers_) {
    if (!is_good_reach(follower.reach, best)) {
      follower.lacked_reach_at = now;
    }
  }
  if (!is_poor_reach(context_.reach, best)) {
    poor_reach_since_.reset();
  } else if (!poor_reach_since_) {
    poor_reach_since_ = now;
  }
}

bool Leader::is_unreached(Time now) const {
  return poor_reach_since_ && now >= *poor_reach_since_ + kPoorReachFor;
}

// A starved or overworked master answers its callers late, and they then count as out of its reach.
// But it may really be cut off as well, and nothing else would ever take its groups away.
bool Leader::must_go(Time now) const {
  const bool is_slow = context_.fitness.was_starved_lately(now) || context_.keeps_callers_waiting;
  const bool may_be_late =
      is_unreached(now) && is_slow && now < *poor_reach_since_ + kLongestExcuse;
  return !context_.would_lead || (is_unreached(now) && !may_be_late);
}

// Where all are short of cores, whichever leads least looks well. One such peer proves nothing.
bool Leader::is_worse_than_most(Time now) const {
  size_t answering = 0;
  size_t steady = 0;
  for (const auto& [master, follower] : followers_) {
    if (contains(voters_, master) && now < follower.heard + kMostPatience) {
      ++answering;
      const bool is_news = follower.promised >= context_.fitness.starved_since();
      steady += is_news && follower.is_steady && follower.gets_its_cores ? 1 : 0;
    }
  }
  // Mere overwork would follow the groups to their next leader.
  const bool is_cut_off = is_unreached(now) && !context_.keeps_callers_waiting;
  return (context_.fitness.is_starved() || is_cut_off) && 2 * steady > answering;
}

bool Leader::has_lagging_replica_beyond(const std::vector<MasterId>& lagging_replicas,
                                        const std::vector<MasterId>& others, MasterId but) const {
  return std::ranges::any_of(lagging_replicas, [&](MasterId master) {
    return master != but && !contains(others, master) &&
           state_.membership().role_of(master) != Role::kNone;
  });
}

bool Leader::would_abandon_lagging_replica(MasterId transfer_target, Time now) const {
  return has_lagging_replica_beyond(lagging_replicas_.in_touch(now),
                                    followers_.at(transfer_target).lagging_replicas,
                                    transfer_target);
}

// It need not be steady, since it has the group only until the lagging replica has caught up. A
// starved one keeps it for that long too, or it would be lent the group again and again.
std::optional<MasterId> Leader::choose_temporary_target(Time now) const {
  for (const auto& [master, follower] : followers_) {
    const std::optional<Time>& since = follower.reaches_missed_lagging_replica_since;
    if (since && now >= *since + kMissedLaggingReplicaFor && could_lead(master, {}, now) &&
        !follower.failed_as_transfer_target && !would_abandon_lagging_replica(master, now)) {
      return master;
    }
  }
  return std::nullopt;
}

// Only a leader that cannot serve at all, or that is to lose its vote, takes a transfer target that
// is not steady, for want of another.
std::optional<MasterId> Leader::choose_successor(Time now) const {
  const bool wants_to_go = must_go(now) || is_worse_than_most(now);
  if (!wants_to_go && (now < context_.next_rebalance || context_.patience > kLeaderLease)) {
    return std::nullopt;
  }
  if (const auto target = choose_temporary_target(now); target && !wants_to_go) {
    return target;
  }
  std::vector<MasterId> candidates;
  if (const auto placement = context_.placements.find(group_);
      placement != context_.placements.end() && context_.placements_are_current) {
    candidates = placement->second.voters;
  }
  const std::vector<MasterId>& voters = state_.membership().voters;
  const bool is_outgoing = outgoing_voter(voters) == context_.options.self;
  const bool is_displaced =
      is_outgoing || (!candidates.empty() && !contains(candidates, context_.options.self));
  if (wants_to_go || is_outgoing) {
    candidates.insert(candidates.end(), voters.begin(), voters.end());
  }
  std::vector<MasterId> unsteady;
  for (const MasterId candidate : candidates) {
    if (candidate == context_.options.self && !wants_to_go && !is_outgoing) {
      break;
    }
    const Duration probation = candidate == candidates.front() ? kProbation : kStandInsProbation;
    if (!could_lead(candidate, wants_to_go ? Duration{} : probation, now) ||
        (!must_go(now) && !is_outgoing && would_abandon_lagging_replica(candidate, now))) {
      continue;
    }
    if (followers_.at(candidate).is_steady) {
      return candidate;
    }
    unsteady.push_back(candidate);
  }
  // A disk that stalls for a moment may be as good as any of the others.
  const bool may_be_slow = context_.log.is_stalled() && !context_.log.is_dead();
  return is_displaced || (must_go(now) && !may_be_slow) ? choose_last_resort(unsteady, now)
                                                        : std::nullopt;
}

// If all have failed as transfer targets, a leader that is of some use serves for a while first. It
// then draws lots, so that one that always fails does not stand in the way of the others.
std::optional<MasterId> Leader::choose_last_resort(const std::vector<MasterId>& able,
                                                   Time now) const {
  for (const MasterId master : able) {
    if (!followers_.at(master).failed_as_transfer_target) {
      return master;
    }
  }
  if (able.empty() || (context_.would_lead && now < elected_ + kLeadBeforeRetry)) {
    return std::nullopt;
  }
  return able[context_.random.below(able.size())];
}

bool Leader::could_lead(MasterId master, Duration proven_for, Time now) const {
  if (!would_lead(master, proven_for, now)) {
    return false;
  }
  const std::optional<Time>& lacked_reach_at = followers_.at(master).lacked_reach_at;
  return !lacked_reach_at || now > *lacked_reach_at + proven_for;
}

bool Leader::could_commit(MasterId master, Time now) const {
  const auto found = followers_.find(master);
  if (found == followers_.end() || state_.membership().role_of(master) != Role::kVoter) {
    return false;
  }
  const Follower& follower = found->second;
  // A starved leader's news is never fresh.
  const Duration lately = 6 * kTick + std::min(context_.patience, kLeaderLease);
  return follower.is_backed && now < follower.heard + lately;
}

bool Leader::would_lead(MasterId master, Duration proven_for, Time now) const {
  if (!could_commit(master, now)) {
    return false;
  }
  const std::optional<Time>& since = followers_.at(master).would_lead_since;
  return since && now >= *since + proven_for;
}

void Leader::note_relief(Time now) {
  context_.fitness.on_relieved(now);
  ++context_.counters.reliefs;
}

// The successor's election overrides the followers' promises, however late it comes. So the lease
// is given up first, and for the rest of the term.
void Leader::hand_over(MasterId successor, Time now) {
  stop_serving();
  transfer_target_ = successor;
  context_.peers.send(successor, {group_, Bequest{term_}});
  raft_.hand_over(successor);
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
