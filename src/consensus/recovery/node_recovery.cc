#include "consensus/recovery/node_recovery.h"

#include "base/sabotage.h"
#include "consensus/replica.h"

namespace poolkv::consensus {
namespace {

// So that masters who lead a false history, and so ask nobody anything, hear of the true one.
constexpr uint64_t kTicksBetweenDescents = 500ms / kTick;

}  // namespace

void NodeRecovery::start(const RunRecord& table, Time now) {
  context_.peers.adopt(table.runs);
  const uint64_t last_number = context_.runs.latest(context_.options.self).number;
  context_.peers.run_as(
      {std::max(context_.options.run_number, last_number + 1), context_.random.next()});
  retirement_.start(now);
}

void NodeRecovery::hear_of_runs(MasterId from, const FrameHeader& header, Time now) {
  if (is_superseded_) {
    return;
  }
  if (const std::vector<Run> runs = context_.peers.new_runs(from, header); !runs.empty()) {
    on_new_runs(runs, now);
  }
  check_own_run();
}

// Whatever was meant for the last runs is sent to them now, and so never reaches the new ones.
void NodeRecovery::on_new_runs(const std::vector<Run>& runs, Time now) {
  for (const auto& [group, replica] : replicas_.all()) {
    replica->run(now);
    for (const Run& run : runs) {
      if (run.master != context_.options.self) {
        replica->forget(run.master);
      }
    }
    replicas_.stir(group);
  }
  context_.peers.adopt(runs);
  for (const Run& run : runs) {
    for (auto& [group, witness] : context_.witnesses) {
      witness.meet(run.master);
    }
    if (contains(context_.network.connected(), run.master)) {
      tell_descents(run.master);
    }
  }
}

// Until it has taken part, a run that hears of a greater one takes that for a predecessor whose
// clock was ahead, and outbids it. One that bids again is alive, and wins.
void NodeRecovery::check_own_run() {
  Peers& peers = context_.peers;
  const RunId known = context_.runs.latest(context_.options.self);
  if (known <= peers.run()) {
    return;
  }
  if (peers.has_taken_part() || !outbid_.insert(known.nonce).second) {
    is_superseded_ = true;
    while (!replicas_.all().empty()) {
      replicas_.close(replicas_.all().begin()->first);
    }
    return;
  }
  peers.run_as({known.number + 1, peers.run().nonce});
  for (const auto& [group, replica] : replicas_.all()) {
    replica->rejoin().start_over();
  }
}

bool NodeRecovery::hear(MasterId from, const Message& message, Time now) {
  return !retirement_.take(from, message, now) && hear_of_history(message);
}

// False if the message is void, since it comes from a history that lacks a known change id.
bool NodeRecovery::hear_of_history(const Message& message) {
  Witness& witness = context_.witnesses[message.group];
  if (const auto* descent = std::get_if<Descent>(&message.body)) {
    witness.hear(descent->membership_history, descent->past.applied.index);
  } else if (const auto* answer = std::get_if<Answer>(&message.body)) {
    witness.hear(answer->summary.membership_history, answer->summary.applied.index);
  } else if (const auto* admit = std::get_if<Admit>(&message.body)) {
    witness.hear(admit->membership_history, admit->marker.index);
    return witness.accepts(admit->membership_history);
  }
  return true;
}

void NodeRecovery::tick(Time now) {
  context_.roll_call.set_lacks_seen_entries(std::ranges::any_of(
      replicas_.all(), [](const auto& item) { return item.second->lacks_seen_entries(); }));
  retirement_.tick(now);
  if (ticks_++ % kTicksBetweenDescents == 0) {
    ++context_.round;
    retirement_.check_if_stranded(now);
    std::ranges::for_each(context_.network.connected(), [&](MasterId to) { tell_descents(to); });
  }
}

void NodeRecovery::tell_descents(MasterId to) {
  for (const auto& [group, replica] : replicas_.all()) {
    replica->tell_descent(to);
  }
}

MembershipHistory NodeRecovery::membership_history(GroupId group) const {
  Replica* replica = replicas_.find(group);
  return replica ? replica->state().applied_membership_history() : MembershipHistory{};
}

CommitHistory NodeRecovery::commit_history(GroupId group) const {
  Replica* replica = replicas_.find(group);
  return replica ? replica->state().applied_commit_history().latest() : CommitHistory{};
}

bool NodeRecovery::believes(GroupId group, const MembershipHistory& membership_history,
                            const CommitHistory& commit_history) const {
  const auto has = [&](TermSpan term_span) {
    return term_span.last < membership_history.horizon || commit_history.has(term_span);
  };
  Replica* own = replicas_.find(group);
  if (own && !has(own->state().applied_commit_history().newest())) {
    return false;
  }
  // It goes on from what is applied here, and so has all of that too, listed or not.
  const auto is_missed = [&](const ObservedCommit& seen) {
    return seen.term_span_after == membership_history.newest() && !has(seen.term_span) &&
           !(own && own->state().applied_commit_history().has(seen.term_span));
  };
  const auto witness = context_.witnesses.find(group);
  return witness == context_.witnesses.end() ||
         (witness->second.accepts(membership_history) &&
          std::ranges::none_of(witness->second.owners_word(), is_missed));
}

void NodeRecovery::witness(GroupId group, std::vector<ObservedCommit> observed_commits) {
  context_.witnesses[group].take_owners_word(std::move(observed_commits));
  has_new_witnesses_ = true;
}

void NodeRecovery::heed_new_witnesses(Time now) {
  if (std::exchange(has_new_witnesses_, false)) {
    for (const auto& [group, replica] : replicas_.all()) {
      replica->heed_witnesses(now);
    }
  }
}

bool NodeRecovery::bears_out(GroupId group, const ObservedCommit& observed_commit) const {
  Replica* replica = replicas_.find(group);
  return !replica || (replica->state().membership_history().has(observed_commit.change_id) &&
                      replica->state().has(observed_commit.term_span));
}

bool NodeRecovery::lacks(GroupId group, const ObservedCommit& observed_commit) const {
  Replica* replica = replicas_.find(group);
  return replica && (!replica->state().membership_history().has(observed_commit.change_id) ||
                     replica->misses(observed_commit));
}

bool NodeRecovery::is_in_doubt(GroupId group) const {
  const Replica* replica = replicas_.find(group);
  return replica && replica->is_in_doubt();
}

void NodeRecovery::retire(const std::vector<MasterId>& disks) {
  context_.retired.insert(disks.begin(), disks.end());
}

std::vector<MasterId> NodeRecovery::retired() const {
  return {context_.retired.begin(), context_.retired.end()};
}

std::optional<MasterId> NodeRecovery::successor_of(MasterId master) const {
  return context_.successor_of(master);
}

void NodeRecovery::excuse(RecoveryOrder recovery_order) {
  if (enforced(Safeguard::kHearLinkedMasters)) {
    std::ranges::copy(context_.network.connected(), std::back_inserter(recovery_order.heard));
  }
  context_.roll_call.excuse(recovery_order.owners);
  for (const auto& [group, replica] : replicas_.all()) {
    replica->waive(recovery_order);
  }
}

bool NodeRecovery::must_hear(MasterId disk) const {
  return std::ranges::any_of(replicas_.all(),
                             [&](const auto& item) { return item.second->must_hear(disk); });
}

}  // namespace poolkv::consensus
