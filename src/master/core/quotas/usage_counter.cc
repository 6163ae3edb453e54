#include "master/core/quotas/usage_counter.h"

namespace poolkv::master {
namespace {

// How far behind a follower may be, and count as in step.
constexpr Duration kFollowersLag = 150ms;

}  // namespace

std::optional<FleetUsage> UsageCounter::step(const std::map<GroupId, Shard&>& shards,
                                             const Context& context, Time now) {
  if (!asked_) {
    asked_ = {.as_of = now};
    for (const auto& [id, shard] : shards) {
      shard.ask_for_count();
      if (!context.groups.is_sure_leader(id, now)) {
        const Time in_step = std::max(context.groups.last_in_step(id), Time{});
        asked_->as_of = std::min(asked_->as_of, in_step - kFollowersLag);
      }
    }
  }
  if (!std::ranges::all_of(shards, [](const auto& each) { return each.second.has_counted(); })) {
    return std::nullopt;
  }
  for (const auto& [id, shard] : shards) {
    shard.add_usage(asked_->by_namespace);
  }
  const uint64_t all_shards = context.fleet.facts().settings.shards;
  for (protocol::NamespaceUsage& usage : asked_->by_namespace) {
    usage.charged_bytes = usage.charged_bytes * all_shards / shards.size();
    usage.pinned_bytes = usage.pinned_bytes * all_shards / shards.size();
  }
  return std::exchange(asked_, std::nullopt);
}

}  // namespace poolkv::master
