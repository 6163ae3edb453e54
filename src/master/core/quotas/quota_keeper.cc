#include "master/core/quotas/quota_keeper.h"

#include "base/sabotage.h"

namespace poolkv::master {
namespace {

// After a restart the replicas count too little, until their shards have leaders.
constexpr Duration kLongestWaitForShards = 5s;

}  // namespace

bool QuotaKeeper::wants_usage() const {
  return !has_usage_ || std::ranges::any_of(*fleet_.facts().namespaces, protocol::has_quota);
}

void QuotaKeeper::take(FleetUsage usage, bool has_heard_every_claimant, Time now) {
  if (!has_heard_every_claimant) {
    pins_.miss_owner(now);
  }
  usage_ = std::move(usage);
  has_usage_ |= usage_.as_of >= began_ || now >= began_ + kLongestWaitForShards;
  pins_.settle(usage_, now);
}

// A successor may have either list. An owner that gets no verdict soon asks again.
protocol::PinVerdicts QuotaKeeper::decide(const protocol::ClaimPins& request, Time now) {
  const bool is_listed = fleet_.facts().pin_claimants->may_include(request.owner) &&
                         proposed_.may_include(request.owner);
  has_stranger_ |= !is_listed;
  protocol::PinVerdicts verdicts = pins_.decide(request, *fleet_.facts().namespaces, usage_, now);
  if (!is_listed && enforced(Safeguard::kGrantOnlyToListed)) {
    verdicts.granted.clear();
  }
  return verdicts;
}

std::optional<PinClaimants> QuotaKeeper::claimants_to_propose(Time now) {
  const PinClaimants& committed = *fleet_.facts().pin_claimants;
  const bool is_proposing = proposed_.is_known && proposed_ != committed;
  if (is_proposing || !pins_.knows_all_grants() || !wants_usage() ||
      !(std::exchange(has_stranger_, false) || prunings_.due(now))) {
    return std::nullopt;
  }
  proposed_ = {true, pins_.claimants(now)};
  return proposed_ != committed ? std::optional(proposed_) : std::nullopt;
}

protocol::QuotaPlan QuotaKeeper::plan() const {
  protocol::QuotaPlan plan{.is_known = has_usage_};
  for (const protocol::Namespace& space : *fleet_.facts().namespaces) {
    if (space.quota != protocol::kNoQuota) {
      plan.uses.push_back({space.id, space.quota, usage_.of(space.id).charged_bytes});
    }
  }
  if (plan.uses.empty()) {
    return plan;
  }
  // A silent owner's pool counts, or a failure could end the quotas' protection when it is needed.
  for (const protocol::Member& member : fleet_.facts().members) {
    const bool is_removed = member.state == protocol::OwnerState::kRemoved;
    plan.pool_bytes += is_removed ? 0 : member.identity.pool_bytes;
  }
  return plan;
}

}  // namespace poolkv::master
