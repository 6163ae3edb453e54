#include "master/core/shard_leader/shard_leader.h"

#include "base/overloaded.h"
#include "base/sabotage.h"
#include "master/core/prefetch.h"

namespace poolkv::master {

using protocol::named;
using protocol::names;
using protocol::Record;
using protocol::ShardRequest;

ShardLeader::ShardLeader(GroupId shard, Term term, const ShardState& state, Context& context,
                         Time now)
    : shard_(shard),
      term_(term),
      reign_(context.groups.chronicle(shard).newest()),
      state_(state),
      context_(context),
      sure_until_(context.groups.sure_until(shard)),
      proposals_(context.groups, shard, *state.roster().format),
      leases_(shard),
      revocations_(state, now),
      repairer_(state, context, leases_, proposals_) {}

void ShardLeader::prefetch(const ShardCommand& command) {
  const Digest* key = key_of(command);
  if (key == nullptr) {
    return;
  }
  protocol::Holders holders{};
  if (const auto* put = std::get_if<protocol::Put>(&command)) {
    holders = put->holders;
  } else if (const Record* record = state_.records().find(*key)) {
    holders = record->holders;
    grants_.prefetch(*key);
  }
  revocations_.prefetch(*key);
  for (const Incarnation holder : named(holders)) {
    leases_.prefetch(holder);
  }
}

void ShardLeader::on_request(const std::shared_ptr<LinkQueue>& link, const ShardRequest& request,
                             Percent admitted_saves, Time now) {
  const Incarnation owner = request.owner;
  if (!std::holds_alternative<protocol::Renew>(request.body) &&
      !leases_.is_open(owner, request.epoch)) {
    return;  // The owner's next renewal will tell it so, and it will ask again.
  }
  const Overloaded handle{
      [&](const protocol::Renew& body) { renew(link, request, body, admitted_saves, now); },
      [&](const protocol::Lookup& lookup) {
        ask({.key = lookup.key, .asker = owner, .epoch = request.epoch, .about = lookup}, now);
      },
      [&](const protocol::Evict& body) { evict(owner, body, now); },
      [&](const protocol::Decline& decline) { repairer_.on_declined(decline.key, now); },
      [&](const protocol::Confirm& confirm) {
        leases_.confirm(owner, confirm.revocations, cleared_);
        clear_debts(now);
      },
      [&](const protocol::Forget& forget) { grants_.forget(forget.key, forget.value, owner); },
      [&](const protocol::Touch& touch) {
        if (const Record* record = state_.records().find(touch.key)) {
          pass_on_touch(*record, owner, now);
        }
      },
      [&](const protocol::Hurry&) { context_.needs_round.raise(); },
      [&](const protocol::Reclaim& body) { reclaim(owner, body); },
      [&](const protocol::Resign&) {
        leases_.close(owner, cleared_);
        clear_debts(now);
      },
      [&](const protocol::AskHoldings&) {
        const protocol::HoldingSums sums = state_.holdings().of(owner);
        leases_.send(owner, protocol::Holdings{{sums.begin(), sums.end()}});
      },
      [&](const auto& write) { propose_now(write); },
  };
  std::visit(handle, request.body);
}

void ShardLeader::renew(const std::shared_ptr<LinkQueue>& link, const ShardRequest& request,
                        const protocol::Renew& renew, Percent admitted_saves, Time now) {
  const Incarnation owner = request.owner;
  // Only an owner in the replicated roster gets a lease, so that a successor knows whom to wait
  // for.
  if (renew.term != term_ || state_.roster().find(owner) == nullptr) {
    return;
  }
  leases_.open(owner, request.epoch, link, now, cleared_);
  leases_.note_fill(owner, renew.fill);
  revocations_.on_renewed(owner);
  clear_debts(now);
  const protocol::Renewed answer{renew.sent,
                                 proposals_.is_overloaded() ? Percent{0} : admitted_saves,
                                 shortfall_.is_none(), reign_, state_.roster().version};
  if (!leases_.is_open(owner, request.epoch)) {
    link->send(protocol::ShardReply{shard_, request.epoch, protocol::Lapsed{}});
  } else if (!answer_renewal(owner, answer, now)) {
    postponed_[owner] = {request.epoch, answer};
  }
}

// The lease is extended even if the owner cannot be told yet, so that a pause ends no epoch.
bool ShardLeader::answer_renewal(Incarnation owner, const protocol::Renewed& answer, Time now) {
  leases_.extend(owner, now);
  if (!is_sure(now)) {
    return false;
  }
  leases_.send(owner, answer);
  return true;
}

// After a stall the next renewal could come too late.
void ShardLeader::answer_postponed_renewals(Time now) {
  for (const Incarnation owner : owners_in_order(postponed_, [](auto&&...) { return true; })) {
    const auto [epoch, answer] = postponed_.at(owner);
    if (!leases_.is_open(owner, epoch) || answer_renewal(owner, answer, now)) {
      postponed_.erase(owner);
    }
  }
}

void ShardLeader::evict(Incarnation owner, const protocol::Evict& evict, Time now) {
  const Record* record = state_.records().find(evict.key);
  if (record == nullptr || record->value.id != evict.value || !names(record->holders, owner)) {
    leases_.send(owner, protocol::Released{evict.key, evict.value});
  } else if (record->pinned) {
    // The owner missed the pin. A decision about no write brings it the record.
    ask({.key = evict.key, .asker = owner, .about = protocol::Decided{}}, now);
  } else if (evict.is_cold && touches_.is_under_way(evict.key, now)) {
    // No mere chance: to save a broken chain again takes room, and the rest of it is the oldest.
    leases_.send(owner, protocol::Spared{evict.value});
  } else {
    proposals_.add(evict);  // It rides with the next round.
  }
}

// Nobody is an heir in a format that lacks them.
void ShardLeader::reclaim(Incarnation heir, const protocol::Reclaim& reclaim) {
  if (proposals_.format() >= Inherit::kSince && reclaim.claims.size() <= protocol::kMostClaims) {
    for (const protocol::Claim& claim : reclaim.claims) {
      propose_now(Inherit{claim.key, claim.value, heir});
    }
  }
}

// If it is inlined, GCC 12 warns of a roster that the command does not hold.
[[gnu::noinline]] void ShardLeader::propose_now(const ShardCommand& command) {
  proposals_.add(command);
  context_.needs_round.raise();
}

void ShardLeader::pass_on_touch(const Record& record, Incarnation reader, Time now) {
  if (!touches_.is_news(record.value.key, now)) {
    return;
  }
  for (const Incarnation holder : named(record.holders)) {
    if (holder != reader) {
      // An heir reclaims first what is being read.
      leases_.send_lazily(state_.roster().heir_of(holder).value_or(holder),
                          protocol::Touch{record.value.key});
    }
  }
}

void ShardLeader::on_applied(LogIndex index, const Effect& effect, Time now) {
  if (effect.fenced) {
    revocations_.on_fence(now);
  }
  if (!effect.key) {
    return;
  }
  const Digest& key = *effect.key;
  if (effect.ended) {
    revoke_everywhere(*effect.ended, index, effect.evictor, now);
  }
  if (leases_.is_open(effect.dismissed)) {
    // It may still be serving the value, now as a cache.
    const Record& record = *state_.records().find(key);
    if (enforced(Safeguard::kKeepFormerHolders)) {
      grants_.keep_former_holder(key, effect.dismissed);
    } else {
      grants_.grant(record, effect.dismissed);
    }
    leases_.send(effect.dismissed, protocol::Released{key, record.value.id});
  }
  if (effect.refused) {
    leases_.send_soon(effect.refused->heir, protocol::Released{key, effect.refused->value});
  }
  if (effect.asker != Incarnation{}) {
    ask({key, effect.asker, Epoch{}, effect.record_changed, effect.decided}, now);
  }
  repairer_.stop_waiting(key);
  if (auto waiting = until_lost_.extract(key)) {
    ask_all(std::move(waiting.mapped()), now);
  }
}

void ShardLeader::revoke_everywhere(const Record& record, LogIndex index, Incarnation evictor,
                                    Time now) {
  const Digest& key = record.value.key;
  const bool was_settled = revocations_.begin(key, index);
  // Holdings grant a value that an earlier leader had settled, though this one doubts its key.
  const bool may_be_granted =
      was_settled || (revocations_.is_in_doubt() && enforced(Safeguard::kAwaitInDoubt));
  const bool awaited = may_be_granted && enforced(Safeguard::kAwaitRevocations);
  Grants::Owners owners = grants_.take(key);
  for (const Incarnation holder : named(record.holders)) {
    owners.push_back(holder);
  }
  for (const Incarnation owner : owners) {
    if (leases_.revoke(owner, record.value, awaited, owner == evictor) && awaited) {
      revocations_.await(key, owner);
    }
  }
  if (was_settled) {
    cleared_.push_back(key);
    clear_debts(now);
  }
}

void ShardLeader::clear_debts(Time now) {
  std::vector<Question> freed;
  for (const Digest& key : cleared_) {
    revocations_.clear(key, freed);
  }
  cleared_.clear();
  revocations_.end_inherited_doubt(now, freed);
  ask_all(std::move(freed), now);
}

void ShardLeader::poll(Round& round, Time now) {
  sure_until_ = context_.groups.sure_until(shard_);
  if (!until_sure_.empty() && is_sure(now)) {
    ask_all(std::exchange(until_sure_, {}), now);
  }
  follow_roster(now);
  if (chores_.due(now)) {
    do_chores(now);
  }
  repairer_.step(now);
  round.entries += proposals_.flush(now);
  round.is_unfinished |= !until_sure_.empty() || repairer_.is_active() || !proposals_.empty();
}

void ShardLeader::follow_roster(Time now) {
  const FleetState& fleet = context_.fleet;
  const Roster::Rank had = std::max(state_.roster().rank(), proposed_roster_);
  if (fleet.roster().rank() <= had || revocations_.awaits_former_leases(now)) {
    return;
  }
  // That of a false root may claim any version, and would fence owners that hold values.
  if (fleet.bulletin() == nullptr && context_.groups.is_in_doubt(kRootGroup) &&
      enforced(Safeguard::kDoubtFalseRoot)) {
    return;
  }
  Roster roster = fleet.roster();
  if (!fleet.may_admit_newcomers(shard_, context_.groups.voters(shard_))) {
    roster.leave_out_after(std::max(had.second, fleet.facts().newest));
  }
  if (roster.rank() > had) {
    proposed_roster_ = roster.rank();
    proposals_.raise_format(*roster.format);
    roster.format = proposals_.format();  // It never falls, even if the root is a backup's.
    proposals_.add(roster);
  }
}

void ShardLeader::do_chores(Time now) {
  if (is_sure(now)) {
    answer_postponed_renewals(now);
  }
  leases_.expire(now, cleared_);
  clear_debts(now);
  if (settling_.due(now)) {
    repairer_.review_owners(now);
    shortfall_.step();
    if (const std::optional<Settle> settle = revocations_.progress(now)) {
      proposals_.add(*settle);
    }
  }
}

void ShardLeader::ask(const Question& question, Time now) {
  if (const std::optional<Grants::Owners> debtors = revocations_.withhold(question)) {
    for (const Incarnation debtor : *debtors) {
      leases_.send(debtor, protocol::Hurry{});
    }
    if (std::holds_alternative<protocol::Lookup>(question.about) &&
        leases_.is_open(question.asker, question.epoch)) {
      const bool has_value = state_.records().find(question.key) != nullptr;
      leases_.send(question.asker, protocol::Unsettled{question.key, has_value});
    }
  } else if (!is_sure(now)) {
    until_sure_.push_back(question);
    context_.needs_round.raise();
  } else if (const auto* lookup = std::get_if<protocol::Lookup>(&question.about)) {
    answer_lookup(question, *lookup, now);
  } else {
    tell_decision(question, std::get<protocol::Decided>(question.about));
  }
}

void ShardLeader::ask_all(std::vector<Question> questions, Time now) {
  for (const Question& question : questions) {
    ask(question, now);
  }
}

void ShardLeader::answer_lookup(const Question& question, const protocol::Lookup& lookup,
                                Time now) {
  if (!leases_.is_open(question.asker, question.epoch)) {
    return;
  }
  const Record* record = state_.records().find(question.key);
  if (record == nullptr) {
    leases_.send(question.asker, protocol::Missing{question.key});
    return;
  }
  const Roster& roster = state_.roster();
  if (roster.is_lost(record->holders)) {
    // Not-found is told only once the loss is committed and the caches have let go.
    propose_now(Lose{question.key});
    until_lost_[question.key].push_back(question);
    return;
  }
  protocol::Found found{*record, lookup.wants_grant, roster.is_degraded(record->holders)};
  if (lookup.wants_grant) {
    found.sources = grants_.grant(*record, question.asker);
    auto& [first, second] = found.sources;
    if (leases_.is_overdue(first, now) && !leases_.is_overdue(second, now)) {
      std::swap(first, second);
    }
  }
  if (!roster.is_fenced(question.asker)) {  // Or it would drop a copy that the record names.
    roster.hide_fenced(found.record.holders);
    roster.hide_fenced(found.sources);
  }
  leases_.send(question.asker, found);
  if (lookup.is_use) {
    pass_on_touch(*record, question.asker, now);
  }
}

void ShardLeader::tell_decision(const Question& question, const protocol::Decided& decided) {
  // From the record as it is now, not as the write left it: that makes it safe as a grant.
  if (const Record* record = state_.records().find(question.key)) {
    for (const Incarnation holder : named(record->holders)) {
      if (question.tell_holders || holder == question.asker) {
        leases_.send_lazily(holder, protocol::Saved{*record});
      }
    }
  }
  if (decided.id != WriteId{}) {
    leases_.send_soon(question.asker, protocol::Decided{decided.id, decided.outcome, reign_});
  }
}

}  // namespace poolkv::master
