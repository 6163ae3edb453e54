#include "owner/space/eviction/quota_order.h"

#include <algorithm>

#include "base/sabotage.h"
#include "owner/space/tuning.h"

namespace poolkv::owner {

void QuotaOrder::follow(const protocol::QuotaPlan& plan, uint64_t own_pool_bytes, size_t replicas,
                        Time now) {
  if (!plan.is_known) {
    if (!plan.uses.empty() && !has_quotas()) {
      awaits_plan_until_ = now + kVictimKeepsTurn;
    }
    return;
  }
  awaits_plan_until_ = {};
  const auto pools = static_cast<double>(plan.pool_bytes);
  const auto copies = static_cast<double>(replicas);
  double reserved = 0;
  bool is_any_over = false;
  accounts_.clear();
  for (const auto& [space, quota, bytes] : plan.uses) {
    accounts_[space] = {static_cast<double>(quota), static_cast<double>(bytes)};
    reserved += static_cast<double>(quota) * copies;
    is_any_over |= bytes > quota;
  }
  without_quota_ = has_quotas() && reserved <= pools ? Tier::kUnreserved : Tier::kLast;
  first_to_go_ = is_any_over ? Tier::kOverQuota : without_quota_;
  const double other_pools = pools / static_cast<double>(own_pool_bytes) - 1;
  values_per_copy_ = std::clamp(other_pools / std::max(copies - 1, 1.0), 1.0, kMostValuesPerCopy);
}

// A flood can fill small pools between two plans.
void QuotaOrder::count(protocol::NamespaceId space, int64_t bytes, bool is_own) {
  held_here_[space] += bytes;
  if (const auto account = accounts_.find(space); account != accounts_.end()) {
    account->second.bytes += static_cast<double>(bytes);
    account->second.gained_from_others += is_own ? 0 : static_cast<double>(bytes);
  }
}

void QuotaOrder::discount_for_fleet(protocol::NamespaceId space, int64_t bytes, bool is_own) {
  count(space, -bytes, is_own);
  held_here_[space] += bytes;
}

int64_t QuotaOrder::held_here(protocol::NamespaceId space) const {
  const auto held = held_here_.find(space);
  return held != held_here_.end() ? held->second : 0;
}

void QuotaOrder::count_pending(protocol::NamespaceId space, int64_t bytes) {
  if ((pending_here_[space] += bytes) == 0) {
    pending_here_.erase(space);
  }
}

QuotaOrder::Tier QuotaOrder::tier_to_come(protocol::NamespaceId space, int64_t more_bytes) const {
  const auto pending = pending_here_.find(space);
  return rank(space, more_bytes + (pending != pending_here_.end() ? pending->second : 0)).tier;
}

int64_t QuotaOrder::pending_ahead_of(protocol::NamespaceId space) const {
  const Tier tier = rank(space).tier;
  int64_t ahead = 0;
  for (const auto& [other, bytes] : pending_here_) {
    ahead += other != space && rank(other, bytes).tier > tier ? bytes : 0;
  }
  return ahead;
}

QuotaOrder::Rank QuotaOrder::rank(protocol::NamespaceId space, int64_t more_bytes) const {
  const auto account = accounts_.find(space);
  if (account == accounts_.end() || !enforced(Safeguard::kEvictByQuota)) {
    return {without_quota_};
  }
  const auto [quota, known, gained] = account->second;
  // A loss stands for nothing elsewhere, since only this pool may have had to make room.
  double bytes = known + std::max(gained, 0.0) * (values_per_copy_ - 1);
  // A plan lacks what was saved while it was on its way.
  bytes = std::max(bytes, static_cast<double>(held_here(space))) + static_cast<double>(more_bytes);
  return bytes > quota ? Rank{Tier::kOverQuota, bytes / std::max(quota, 1.0)} : Rank{Tier::kLast};
}

}  // namespace poolkv::owner
