#include "master/core/shard_leader/tenure.h"

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::master {
namespace {

// Tags can give one shard many times its share of the writes, so all share this beyond their
// windows.
constexpr size_t kSpareWindow = 2 * kMiB;

}  // namespace

Tenure::Tenure(GroupId shard, Term term, const Roster& roster, std::atomic<Time>& sure_until,
               Context& context, Time now)
    : shard_(shard),
      term_(term),
      context_(context),
      shards_(context.fleet.facts().settings.shards),
      earlier_terms_(context.recovery.commit_history(shard)),
      sure_until_(sure_until),
      first_roster_at_(roster.version == LogIndex{} ? now + with_drift(protocol::kServingLease)
                                                    : Time{}),
      roster_(roster.rank()),
      proposals_(context.groups, shard, *roster.format, Salt{context.random.next()}, shards_) {
  sure_until_ = context.groups.sure_until(shard);
}

size_t Tenure::poll(Time now) {
  // Every link thread has it in its cache, so it is not written for nothing.
  if (const Time sure_until = context_.groups.sure_until(shard_);
      sure_until != sure_until_.load()) {
    sure_until_ = sure_until;
  }
  follow_roster(now);
  const size_t by_others = context_.overdrawn_bytes -= overdrawn_bytes_;
  const size_t proposed = proposals_.flush(now, kSpareWindow - std::min(kSpareWindow, by_others));
  overdrawn_bytes_ = proposals_.overdrawn_bytes();
  context_.overdrawn_bytes += overdrawn_bytes_;
  return proposed;
}

void Tenure::follow_roster(Time now) {
  const FleetState& fleet = context_.fleet;
  if (fleet.roster().rank() <= roster_ || now < first_roster_at_) {
    return;
  }
  // That of a false root may claim any version, and would fence owners that hold values.
  if (fleet.relayed_roster() == nullptr && context_.recovery.is_in_doubt(kRootGroup) &&
      enforced(Safeguard::kDoubtFalseRoot)) {
    return;
  }
  Roster roster = fleet.roster();
  if (!fleet.may_admit_newcomers(shard_, context_.groups.voters(shard_))) {
    roster.leave_out_after(std::max(roster_.second, fleet.facts().newest));
  }
  if (roster.rank() > roster_) {
    roster_ = roster.rank();
    // It never falls, even if the root is a backup's.
    roster.format = std::max(*roster.format, proposals_.format());
    proposals_.raise_format(*roster.format, roster);
  }
}

}  // namespace poolkv::master
