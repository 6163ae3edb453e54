#include "consensus/recovery/retirement.h"

#include "base/sabotage.h"
#include "consensus/replica.h"

namespace poolkv::consensus {
namespace {

// Shards that are about to dismiss it too have done so by then.
constexpr Duration kStrandedAfter = 1s;
constexpr Duration kStrandedRememberedFor = 3s;
// A roll call that lasts longer waits for something else than a retired disk's answers.
constexpr Duration kLongestStayForRollCall = 10s;

}  // namespace

bool Retirement::take(MasterId from, const Message& message, Time now) {
  if (const auto* retired = std::get_if<Retired>(&message.body)) {
    if (context_.witnesses[kRootGroup].accepts(retired->membership_history) ||
        !enforced(Safeguard::kDoubtFalseRoot)) {
      context_.retired.insert(context_.options.self);
    }
    return true;
  }
  if (const auto* stranded = std::get_if<Stranded>(&message.body)) {
    hear_stranded(from, *stranded, now);
    return true;
  }
  if (const auto* elsewhere = std::get_if<StrandedElsewhere>(&message.body)) {
    if (leads_root() && context_.retired.contains(elsewhere->disk)) {
      sought_until_[elsewhere->disk] = now + kStrandedRememberedFor;
    }
    return true;
  }
  if (const auto* query = std::get_if<Query>(&message.body); query && !query->admitted) {
    last_called_ = now;
  }
  return false;
}

void Retirement::tick(Time now) {
  tell_the_retired();
  check_if_done(now);
}

// It also answers for its name in a roll call, which would otherwise wait for an operator.
void Retirement::check_if_done(Time now) {
  if (!replicas_.all().empty() || !context_.retired.contains(context_.options.self)) {
    done_since_.reset();
  } else if (!done_since_) {
    done_since_ = now;
  }
  is_complete_ = done_since_ && now >= std::min(last_called_ + kLeaderless,
                                                *done_since_ + kLongestStayForRollCall);
}

void Retirement::tell_the_retired() {
  Replica* root = replicas_.find(kRootGroup);
  for (const MasterId master : context_.network.connected()) {
    if (context_.retired.contains(master)) {
      context_.peers.send(master,
                          {kRootGroup, Retired{root ? root->state().applied_membership_history()
                                                    : MembershipHistory{}}});
    }
  }
}

// The root lets a retired disk go as soon as it can do without it. But a shard whose voters are all
// such disks has to be led by one. They need the root's state to find each other and their
// successors.
void Retirement::check_if_stranded(Time now) {
  const bool has_a_vote = std::ranges::any_of(replicas_.all(), [&](const auto& item) {
    return item.first != kRootGroup &&
           contains(item.second->state().membership().voters, context_.options.self);
  });
  if (!has_a_vote && std::exchange(is_stranded_, false)) {
    context_.peers.broadcast({kRootGroup, Stranded{.is_over = true}});
  }
  if (!has_a_vote || replicas_.find(kRootGroup)) {
    votes_without_root_since_.reset();
  } else if (!votes_without_root_since_) {
    votes_without_root_since_ = now;
  } else if (now >= *votes_without_root_since_ + kStrandedAfter) {
    is_stranded_ = true;
  }
  if (is_stranded_) {
    context_.peers.broadcast({kRootGroup, Stranded{}});
  }
}

// Only the root's leader can take it in. That may have a new host, and no reason to dial this one.
void Retirement::hear_stranded(MasterId from, const Stranded& stranded, Time now) {
  context_.stranded[from] = stranded.is_over ? now : now + kStrandedRememberedFor;
  if (Replica* root = replicas_.find(kRootGroup); root && !stranded.is_over) {
    root->on(from, Lagging{}, now);
  }
  if (!stranded.is_over && !leads_root()) {
    context_.peers.broadcast({kRootGroup, StrandedElsewhere{from}});
  }
}

bool Retirement::leads_root() const {
  Replica* root = replicas_.find(kRootGroup);
  return root != nullptr && root->leader() != nullptr;
}

bool Retirement::seeks(MasterId disk, Time now) const {
  const auto until = sought_until_.find(disk);
  return until != sought_until_.end() && now < until->second;
}

}  // namespace poolkv::consensus
