#include "owner/core/read/lookups.h"

#include "base/sabotage.h"

namespace poolkv::owner {

void Lookups::ask(const protocol::Lookup& lookup, Time deadline, Done done) {
  Pending& pending = pending_[lookup.key];
  pending.waiters.push_back({lookup, deadline, std::move(done)});
  send(pending);
}

void Lookups::on_found(const protocol::Found& found) {
  const protocol::Value& value = found.record.value;
  const Hold copy = found.granted ? copies_.find_or_add(value) : copies_.find(value.id);
  if (copy) {
    copies_.apply_record(*copy, found.record, found.granted);
    if (found.granted) {
      copy->sources = found.sources;
    }
  }
  deliver(value.key, {.found = &found, .copy = copy});
}

void Lookups::on_cut_off(GroupId shard) {
  for (auto& [key, pending] : pending_) {
    if (context_.shard_of(key) == shard) {
      pending.covered = 0;
    }
  }
}

void Lookups::on_serving(GroupId shard) {
  for (auto& [key, pending] : pending_) {
    if (context_.shard_of(key) == shard) {
      send(pending);
    }
  }
}

void Lookups::drop_expired() {
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    auto& [waiters, covered] = entry->second;
    const auto is_expired = [&](const Waiter& waiter) { return context_.now >= waiter.deadline; };
    const auto uncovered = waiters.begin() + static_cast<std::ptrdiff_t>(covered);
    waiters.erase(std::remove_if(uncovered, waiters.end(), is_expired), waiters.end());
    entry = waiters.empty() ? pending_.erase(entry) : std::next(entry);
  }
}

void Lookups::send(Pending& pending) {
  protocol::Lookup lookup{pending.waiters.front().lookup.key};
  const GroupId shard = context_.shard_of(lookup.key);
  if (pending.covered > 0 || !links_.can_ask(shard)) {
    return;
  }
  for (const Waiter& waiter : pending.waiters) {
    lookup.wants_grant |= waiter.lookup.wants_grant;
    lookup.is_use |= waiter.lookup.is_use;
  }
  pending.covered = pending.waiters.size();
  links_.send(shard, lookup);
}

void Lookups::deliver(const Digest& key, const Answer& answer) {
  auto entry = pending_.extract(key);
  if (!entry) {
    return;
  }
  auto& [waiters, covered] = entry.mapped();
  // The answer may be older than those who came after the lookup was sent. A grant that holds now
  // shows that it is still true. Without one, they need a lookup of their own.
  const bool is_still_true = answer.found != nullptr ? answer.found->granted && copies_.granted(key)
                                                     : !enforced(Safeguard::kFreshNotFound);
  if (!is_still_true && covered < waiters.size()) {
    Pending& later = pending_[key];
    std::move(waiters.begin() + static_cast<std::ptrdiff_t>(covered), waiters.end(),
              std::back_inserter(later.waiters));
    waiters.resize(covered);
    send(later);
  }
  for (const Waiter& waiter : waiters) {
    waiter.done(answer);
  }
}

}  // namespace poolkv::owner
