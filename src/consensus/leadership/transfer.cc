#include "consensus/leadership/transfer.h"

#include "consensus/leadership/reach.h"
#include "consensus/raft/quorum.h"

namespace poolkv::consensus {
namespace {

// A change of leader costs every owner its grants, so a preferred master first has to stay well.
constexpr Duration kProbation = 1s;
// Longer between two stand-ins, or overwrites would wait out the old leases twice in one failover.
constexpr Duration kStandInsProbation = 5s;
// For so long without a break, poor reach may be put down to a want of cores.
constexpr Duration kLongestExcuse = 30s;
// Long enough to settle fences and serve, between two handovers that will probably fail.
constexpr Duration kLeadBeforeRetry = 5s;

const Candidacy& candidacy_of(const Situation& at, MasterId master) {
  return at.followers.at(master).candidacy;
}

bool could_commit(const Situation& at, MasterId master) {
  const auto found = at.followers.find(master);
  if (found == at.followers.end() || at.members.role_of(master) != Role::kVoter) {
    return false;
  }
  const Follower& follower = found->second;
  // A starved leader's news is never fresh.
  const Duration lately = 6 * kTick + std::min(at.context.patience, kLeaderLease);
  return follower.candidacy.is_backed && at.now < follower.heard + lately;
}

bool would_lead(const Situation& at, MasterId master, Duration proven_for = {}) {
  if (!could_commit(at, master)) {
    return false;
  }
  const std::optional<Time>& since = candidacy_of(at, master).would_lead_since;
  return since && at.now >= *since + proven_for;
}

uint32_t reach_of(const Situation& at, MasterId voter) {
  if (voter == at.context.options.self) {
    return at.context.would_lead ? at.context.reach : 0;
  }
  return would_lead(at, voter) ? candidacy_of(at, voter).reach : 0;
}

// And callers have reached it for as long.
bool could_lead(const Situation& at, MasterId master, Duration proven_for = {}) {
  if (!would_lead(at, master, proven_for)) {
    return false;
  }
  const std::optional<Time>& lacked_reach_at = candidacy_of(at, master).lacked_reach_at;
  return !lacked_reach_at || at.now > *lacked_reach_at + proven_for;
}

// A master that is late while it only follows would be far later with the owners' load.
bool has_trailed_lately(const Situation& at, MasterId master) {
  const std::optional<Time>& trailed_at = candidacy_of(at, master).trailed_at;
  return trailed_at && at.now < *trailed_at + kStandInsProbation;
}

bool is_unreached(const Situation& at) {
  return at.poor_reach_since && at.now >= *at.poor_reach_since + kPoorReachFor;
}

// A master that is short of cores may really be cut off as well, and nothing else would ever take
// its groups away.
bool must_go(const Situation& at) {
  const Context& own = at.context;
  const bool may_be_late = is_unreached(at) && own.is_short_of_cores(at.now) &&
                           at.now < *at.poor_reach_since + kLongestExcuse;
  return !own.would_lead || (is_unreached(at) && !may_be_late);
}

// Where all are short of cores, whichever leads least looks well. One such peer proves nothing.
bool is_worse_than_most(const Situation& at) {
  size_t answering = 0;
  size_t steady = 0;
  for (const auto& [master, follower] : at.followers) {
    if (contains(at.members.voters, master) && at.now < follower.heard + kMostPatience) {
      ++answering;
      const bool is_news = follower.promised >= at.context.fitness.starved_since();
      const Candidacy& candidacy = follower.candidacy;
      steady += is_news && candidacy.is_steady && candidacy.gets_its_cores ? 1 : 0;
    }
  }
  // Mere overwork would follow the groups to their next leader.
  const bool is_cut_off = is_unreached(at) && !at.context.keeps_callers_waiting;
  return (at.context.fitness.is_starved() || is_cut_off || at.lacks_a_few_callers || at.is_late) &&
         2 * steady > answering;
}

// Whether a member other than `but` is among `some`, and not among `others`. The root also answers
// for the disks that it has yet to take in.
bool has_member_beyond(const Situation& at, const std::vector<MasterId>& some,
                       const std::vector<MasterId>& others, MasterId but) {
  return std::ranges::any_of(some, [&](MasterId master) {
    return master != but && !contains(others, master) &&
           (at.group == kRootGroup || at.members.role_of(master) != Role::kNone);
  });
}

bool would_abandon_lagging_replica(const Situation& at, MasterId target) {
  return has_member_beyond(at, at.lagging_replicas.in_touch(at.now),
                           candidacy_of(at, target).lagging_replicas, target);
}

// It need not be steady, since it has the group only until the lagging replica has caught up. A
// starved one keeps it for that long too, or it would be lent the group again and again.
std::optional<MasterId> temporary_target(const Situation& at) {
  for (const auto& [master, follower] : at.followers) {
    const std::optional<Time>& since = follower.candidacy.reaches_missed_replica_since;
    if (since && at.now >= *since + kMissedLaggingReplicaFor && could_lead(at, master) &&
        !follower.candidacy.failed_as_transfer_target &&
        !would_abandon_lagging_replica(at, master)) {
      return master;
    }
  }
  return std::nullopt;
}

// If all have failed as transfer targets, a leader that is of some use serves for a while first. It
// then draws lots, so that one that always fails does not stand in the way of the others.
std::optional<MasterId> last_resort(const Situation& at, const std::vector<MasterId>& able,
                                    Random& random) {
  for (const MasterId master : able) {
    if (!candidacy_of(at, master).failed_as_transfer_target) {
      return master;
    }
  }
  if (able.empty() || (at.context.would_lead && at.now < at.elected + kLeadBeforeRetry)) {
    return std::nullopt;
  }
  return able[random.below(able.size())];
}

// Only a leader that cannot serve at all, or that is to lose its vote, takes a transfer target that
// is not steady, for want of another.
std::optional<MasterId> better_leader(const Situation& at, Random& random) {
  const Context& own = at.context;
  const bool wants_to_go = must_go(at) || is_worse_than_most(at);
  if (!wants_to_go && (at.now < own.next_rebalance || own.patience > kLeaderLease)) {
    return std::nullopt;
  }
  if (const auto target = temporary_target(at); target && !wants_to_go) {
    return target;
  }
  std::vector<MasterId> candidates;
  if (const auto placement = own.placements.find(at.group);
      placement != own.placements.end() && own.placements_are_current) {
    candidates = placement->second.voters;
  }
  const std::vector<MasterId>& voters = at.members.voters;
  const bool is_outgoing = outgoing_voter(voters) == own.options.self;
  const bool is_displaced =
      is_outgoing || (!candidates.empty() && !contains(candidates, own.options.self));
  if (wants_to_go || is_outgoing) {
    candidates.insert(candidates.end(), voters.begin(), voters.end());
  }
  std::vector<MasterId> unsteady;
  for (const MasterId candidate : candidates) {
    if (candidate == own.options.self && !wants_to_go && !is_outgoing) {
      break;
    }
    const Duration probation = candidate == candidates.front() ? kProbation : kStandInsProbation;
    if (!could_lead(at, candidate, wants_to_go ? Duration{} : probation) ||
        (!must_go(at) && !is_outgoing && would_abandon_lagging_replica(at, candidate))) {
      continue;
    }
    if (candidacy_of(at, candidate).is_steady &&
        (wants_to_go || !has_trailed_lately(at, candidate))) {
      return candidate;
    }
    unsteady.push_back(candidate);
  }
  // A disk that stalls for a moment may be as good as any of the others.
  const bool may_be_slow = own.log.is_stalled() && !own.log.is_dead();
  return is_displaced || (must_go(at) && !may_be_slow) ? last_resort(at, unsteady, random)
                                                       : std::nullopt;
}

std::string_view trouble_of(const Situation& at) {
  if (at.context.log.is_stalled()) {
    return "its disk is stalled or full";
  }
  if (at.context.fitness.is_starved()) {
    return "it gets too little of its cores";
  }
  if (at.is_late) {
    return "it hears the other masters too late; check its machine and its network";
  }
  if (!is_unreached(at) && !at.lacks_a_few_callers) {
    return {};
  }
  return at.context.hears_root
             ? "owners do not reach it; check its firewall, and the address that they know it by"
             : "it is out of step with the root; check its links to the other masters";
}

}  // namespace

std::optional<Transfer> choose_transfer(const Situation& at, Random& random) {
  // Any that could commit will do, since it can pass the group on. Without one this leader stays,
  // as it can still answer lookups.
  if (at.is_blocked) {
    std::vector<MasterId> able = at.members.voters;
    std::erase_if(able, [&](MasterId voter) { return !could_commit(at, voter); });
    if (const auto target = last_resort(at, able, random)) {
      return Transfer{.target = *target, .trouble = "its quorum needs a stalled disk"};
    }
  }
  const auto target = at.is_serving ? better_leader(at, random) : std::nullopt;
  if (!target) {
    return std::nullopt;
  }
  return Transfer{.target = *target, .trouble = trouble_of(at)};
}

bool has_transfer_target(const Situation& at) {
  return std::ranges::any_of(at.members.voters,
                             [&](MasterId voter) { return could_lead(at, voter); });
}

uint32_t best_reach(const Situation& at) {
  uint32_t best = 0;
  for (const MasterId voter : at.members.voters) {
    best = std::max(best, reach_of(at, voter));
  }
  return best;
}

uint32_t usual_reach(const Situation& at) {
  uint32_t usual = 0;
  for (const MasterId voter : at.members.voters) {
    const uint32_t reach = reach_of(at, voter);
    const auto has_as_much = [&](MasterId any) { return reach_of(at, any) >= reach; };
    usual = reach > usual && has_quorum(at.members.voters, has_as_much) ? reach : usual;
  }
  return usual;
}

bool misses_any(const Situation& at, const std::vector<MasterId>& lagging_replicas) {
  return has_member_beyond(at, lagging_replicas, at.lagging_replicas.in_touch(at.now),
                           at.context.options.self);
}

}  // namespace poolkv::consensus
