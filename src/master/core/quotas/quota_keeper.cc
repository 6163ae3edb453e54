#include "master/core/quotas/quota_keeper.h"

namespace poolkv::master {
namespace {

// After a restart the replicas count too little, until their shards have leaders.
constexpr Duration kLongestWaitForShards = 5s;

}  // namespace

bool QuotaKeeper::wants_usage() const {
  return !has_usage_ || std::ranges::any_of(*fleet_.facts().namespaces, protocol::has_quota);
}

void QuotaKeeper::take(FleetUsage usage, bool has_heard_every_owner, Time now) {
  if (!has_heard_every_owner) {
    pins_.miss_owner(now);
  }
  usage_ = std::move(usage);
  has_usage_ |= usage_.as_of >= began_ || now >= began_ + kLongestWaitForShards;
  pins_.settle(usage_, now);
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
