#include "owner/core/write/puts.h"

#include "base/sabotage.h"

namespace poolkv::owner {

using protocol::WriteOutcome;

namespace {

constexpr Duration kFirstPatience = 300ms;  // Doubles, so that a busy fleet is not made busier.
constexpr size_t kMostTargets = 16;
constexpr Duration kLongestLook = 20ms;  // A silent shard must not keep the window full.

}  // namespace

size_t Puts::Put::count(Standing standing) const {
  return std::ranges::count(targets, standing, &Target::standing);
}

void Puts::start(WorkerId worker, const protocol::Commit& request) {
  auto receipts =
      WriteReceipt::for_request(context_.host, worker, request.id, request.slots.size());
  if (!request.slots.empty() && request.slots.front().position.index == 0) {
    runs_.erase(worker);
  }
  for (size_t index = 0; index < receipts.size(); ++index) {
    const protocol::FilledSlot& filled = request.slots[index];
    const Hold copy = reservations_.take(worker, filled.slot);
    ++context_.counters.puts;
    if (!copy || !copy->extent || writes_.is_overloaded(filled.key)) {
      ++context_.counters.refused_puts;
      receipts[index].answer(WriteOutcome::kOverloaded);
      continue;
    }
    copies_.seal(*copy, {filled.key, writes_.begin(filled.key), copy->value.size, filled.checksum});
    copy->position = filled.position;
    start_one({.copy = copy,
               .share = window_.take(copy->value.size),
               .receipt = receipts[index],
               .commit = {.value = copy->value, .pin = request.pin, .if_absent = request.if_absent},
               .patience = kFirstPatience},
              request.deadline, worker);
  }
}

void Puts::start_one(Put fresh, Time deadline, WorkerId worker) {
  const WriteId id = fresh.commit.value.id;
  Put& put = puts_[id] = std::move(fresh);
  put.deadline = context_.alarms.set(deadline, [this, &put] {
    give_up(put, put.submitted ? WriteOutcome::kNoQuorum : WriteOutcome::kTimedOut);
  });
  Run& run = runs_[worker];
  if (put.commit.if_absent && !put.commit.pin && window_.has_line()) {
    look_first(put, worker);
  } else {
    place(put, run);
  }
}

// Writers that are behind save much that others have saved meanwhile. To send it all the same would
// put them further behind: see journal/overload.md.
void Puts::look_first(Put& put, WorkerId worker) {
  const auto go_on = [this, worker, id = put.commit.value.id](bool is_there) {
    const auto found = puts_.find(id);
    if (found == puts_.end() || !found->second.targets.empty()) {
      return;
    }
    if (is_there) {
      give_up(found->second, WriteOutcome::kAlreadyThere);
    } else {
      Run own;
      place(found->second, runs_.contains(worker) ? runs_.at(worker) : own);
    }
  };
  const Time deadline = context_.now + kLongestLook;
  put.reminder = context_.alarms.set(deadline, [go_on] { go_on(false); });
  lookups_.ask({.key = put.commit.value.key, .is_use = true}, deadline,
               [this, go_on](const Answer& answer) {
                 if (answer.copy) {
                   copies_.note_read(*answer.copy, false);
                 }
                 go_on(answer.found && !answer.found->degraded);
               });
}

void Puts::place(Put& put, Run& run) {
  if (run.bytes >= placer_.run_bytes()) {
    run = {};
  }
  run.bytes += charge_for(put.commit.value.size);
  if (placer_.should_hold_locally(copies_.space().own_bytes(),
                                  copies_.space().room(context_.now))) {
    hold_locally(put);
  }
  join(run, put);
  remind_later(put);
  advance(put);
}

void Puts::join(Run& run, Put& put) {
  for (size_t index = 0; put.targets.size() < context_.settings.replicas; ++index) {
    if (index == run.holders.size()) {
      if (!ask_another(put)) {
        return;
      }
      run.holders.push_back(put.targets.back().owner);
    } else if (can_hold(put, run.holders[index]) && fleet_.is_live(run.holders[index]) &&
               !fleet_.is_doubtful(run.holders[index])) {
      ask(put, run.holders[index]);
    }
  }
}

void Puts::on_stored(const protocol::Stored& stored) {
  const Incarnation sender = stored.sender;
  fleet_.trust(sender);
  const auto found = puts_.find(stored.value);
  if (found == puts_.end() || found->second.submitted) {
    return;
  }
  Put& put = found->second;
  const auto target = std::ranges::find(put.targets, sender, &Target::owner);
  if (target != put.targets.end() && target->standing != Standing::kOut) {
    target->standing = stored.ok ? Standing::kStored : Standing::kOut;
    advance(put);
  }
}

void Puts::on_unreachable(Incarnation peer) {
  fleet_.suspect(peer);
  for (auto next = puts_.begin(); next != puts_.end();) {
    Put& put = next++->second;  // `advance` may end it.
    const auto target = std::ranges::find(put.targets, peer, &Target::owner);
    if (!put.submitted && target != put.targets.end() && target->standing == Standing::kAsked) {
      target->standing = Standing::kSlow;
      advance(put);
    }
  }
}

void Puts::advance(Put& put) {
  if (put.copy->integrity == Integrity::kDamaged) {
    give_up(put, WriteOutcome::kBytesChanged);
    return;
  }
  const size_t needed = context_.settings.replicas;
  while (put.count(Standing::kStored) + put.count(Standing::kAsked) < needed) {
    if (!ask_another(put) && !hold_locally(put)) {
      break;
    }
  }
  const size_t ready = put.count(Standing::kStored) +
                       (enforced(Safeguard::kAwaitAllCopies) ? 0 : put.count(Standing::kAsked));
  if (ready >= needed) {
    submit(put);
  } else if (put.targets.size() - put.count(Standing::kOut) < needed) {
    give_up(put, why_too_few_copies(put));
  }
}

WriteOutcome Puts::why_too_few_copies(const Put& put) const {
  if (put.copy->integrity == Integrity::kSuspected) {
    return WriteOutcome::kBytesChanged;  // The last refusal can come before the verdict.
  }
  return fleet_.live_machines() < context_.settings.replicas ? WriteOutcome::kTooFewMachines
                                                             : WriteOutcome::kNoRoomElsewhere;
}

bool Puts::can_hold(const Put& put, Incarnation owner) const {
  const protocol::Member* member = fleet_.find(owner);
  return member != nullptr && member->identity.pool_bytes >= put.commit.value.size &&
         std::ranges::none_of(put.targets, [&](const Target& target) {
           return target.owner == owner ||
                  (target.standing != Standing::kOut && target.machine == member->identity.machine);
         });
}

bool Puts::hold_locally(Put& put) {
  if (fleet_.is_leaving() || !can_hold(put, context_.self)) {
    return false;
  }
  put.targets.push_back({context_.self, context_.identity.machine, Standing::kStored});
  return true;
}

bool Puts::ask_another(Put& put) {
  const auto choose = [&](bool even_if_doubtful) {
    const auto allowed = [&](Incarnation owner) {
      return owner != context_.self && can_hold(put, owner) &&
             (even_if_doubtful || !fleet_.is_doubtful(owner));
    };
    return placer_.choose(fleet_.live_owners(), allowed);
  };
  if (put.targets.size() >= kMostTargets) {
    return false;
  }
  std::optional<Incarnation> chosen = choose(false);
  // This owner itself is a better holder than a doubtful one.
  if (!chosen && (fleet_.is_leaving() || !can_hold(put, context_.self))) {
    chosen = choose(true);
  }
  if (chosen) {
    ask(put, *chosen);
  }
  return chosen.has_value();
}

void Puts::ask(Put& put, Incarnation owner) {
  put.targets.push_back({owner, fleet_.find(owner)->identity.machine, Standing::kAsked});
  placer_.note_sent(owner, charge_for(put.commit.value.size));
  send_store(put, owner);
}

void Puts::send_store(const Put& put, Incarnation target) {
  fleet_.post(target, protocol::Store{put.commit.value,
                                      put.copy->position.value_or(protocol::ChainPosition{})});
}

void Puts::remind_later(Put& put) {
  put.reminder = context_.alarms.set(context_.now + put.patience, [this, &put] { remind(put); });
  put.patience *= 2;
}

void Puts::remind(Put& put) {
  for (Target& target : put.targets) {
    if (target.standing != Standing::kAsked && target.standing != Standing::kSlow) {
      continue;
    }
    target.standing = fleet_.is_live(target.owner) ? Standing::kSlow : Standing::kOut;
    if (target.standing == Standing::kSlow) {
      fleet_.suspect(target.owner);
      send_store(put, target.owner);
    }
  }
  remind_later(put);
  advance(put);
}

void Puts::submit(Put& put) {
  size_t count = 0;
  for (const Target& target : put.targets) {
    const bool is_ready =
        target.standing == Standing::kStored ||
        (target.standing == Standing::kAsked && !enforced(Safeguard::kAwaitAllCopies));
    if (is_ready && count < context_.settings.replicas) {
      put.commit.holders[count++] = target.owner;
    }
  }
  put.submitted = true;
  put.share = {};
  put.reminder = {};
  const protocol::Value& value = put.commit.value;
  writes_.submit(value.key, value.id, put.commit,
                 [this, id = value.id](WriteOutcome outcome) { finish(id, outcome); });
}

void Puts::give_up(Put& put, WriteOutcome reason) {
  const protocol::Value& value = put.commit.value;
  if (writes_.withdraw(value.key, value.id)) {
    finish(value.id, reason);
  } else {
    put.receipt.answer(WriteOutcome::kUnknown);
  }
}

void Puts::finish(WriteId id, WriteOutcome outcome) {
  auto entry = puts_.extract(id);
  Put& put = entry.mapped();
  put.receipt.answer(outcome);
  if (outcome == WriteOutcome::kUnknown) {
    return;  // This owner is fenced. The other copies will ask the shard themselves.
  }
  const bool applied = outcome == WriteOutcome::kApplied;
  context_.counters.refused_puts += applied || outcome == WriteOutcome::kAlreadyThere ? 0 : 1;
  for (const Target& target : put.targets) {
    if (target.owner != context_.self &&
        !(applied && protocol::names(put.commit.holders, target.owner))) {
      fleet_.post(target.owner, protocol::Discard{id});
    }
  }
  if (applied) {
    auditor_.keep_as_cache(*put.copy, Role::kPending);
  } else {
    copies_.end(*put.copy);
  }
}

}  // namespace poolkv::owner
