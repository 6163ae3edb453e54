#include "master/core/quotas/usage_counter.h"

#include "base/format_mark.h"

namespace poolkv::master {

std::optional<FleetUsage> UsageCounter::step(const std::map<GroupId, Shard&>& shards,
                                             const Context& context, Time now) {
  if (!asked_) {
    asked_ = ask(shards, context, now);
  }
  if (!std::ranges::all_of(shards, [](const auto& each) { return each.second.has_counted(); })) {
    return std::nullopt;
  }
  for (const auto& [id, as_of] : *asked_) {
    if (const auto shard = shards.find(id); shard != shards.end()) {
      FleetUsage count{.as_of = as_of};
      shard->second.add_usage(count.by_namespace);
      take(id, std::move(count));
    }
  }
  asked_.reset();
  FleetUsage sum{.as_of = now};
  for (const auto& [id, count] : latest_) {
    protocol::add_usage(sum.by_namespace, count.by_namespace);
    sum.as_of = std::min(sum.as_of, count.as_of);
  }
  return sum;
}

void UsageCounter::on_answer(const ShardsUsage& answer) {
  for (const auto& [shard, by_namespace] : answer.shards) {
    take(shard, {by_namespace, answer.asked});
  }
}

UsageCounter::AsOf UsageCounter::ask(const std::map<GroupId, Shard&>& shards,
                                     const Context& context, Time now) {
  consensus::Groups& groups = context.groups;
  AsOf here;
  AskUsage elsewhere{now};
  for (size_t number = 1; number <= context.fleet.facts().settings.shards; ++number) {
    const auto id = static_cast<GroupId>(number);
    latest_.try_emplace(id);
    if (!shards.contains(id) || !groups.is_sure_leader(id, now)) {
      elsewhere.shards.push_back(id);
      continue;
    }
    shards.at(id).ask_for_count();
    here[id] = now;
  }
  if (!elsewhere.shards.empty() && groups.format() >= Format::k11 && questions_.due(now)) {
    groups.broadcast_note(encode_marked(MasterNote{std::move(elsewhere)}, groups.format()));
  }
  return here;
}

void UsageCounter::take(GroupId shard, FleetUsage count) {
  const auto latest = latest_.find(shard);
  if (latest != latest_.end() && count.as_of >= latest->second.as_of) {
    latest->second = std::move(count);
  }
}

}  // namespace poolkv::master
