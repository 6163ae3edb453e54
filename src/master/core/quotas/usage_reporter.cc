#include "master/core/quotas/usage_reporter.h"

#include "base/format_mark.h"

namespace poolkv::master {

void UsageReporter::on_asked(MasterId asker, const AskUsage& question, Time now) {
  if (!answer_.shards.empty()) {
    return;
  }
  asker_ = asker;
  answer_.asked = question.asked;
  for (const auto& [id, shard] : shards_) {
    if (groups_.is_sure_leader(id, now) && std::ranges::count(question.shards, id) > 0) {
      shard.ask_for_count();
      answer_.shards.push_back({id});
    }
  }
}

void UsageReporter::poll() {
  std::erase_if(answer_.shards, [&](const auto& each) { return !shards_.contains(each.shard); });
  const auto has_counted = [&](const auto& each) { return shards_.at(each.shard).has_counted(); };
  if (answer_.shards.empty() || !std::ranges::all_of(answer_.shards, has_counted)) {
    return;
  }
  for (auto& [id, by_namespace] : answer_.shards) {
    shards_.at(id).add_usage(by_namespace);
  }
  groups_.send_note(asker_, encode_marked(UsageNote{std::exchange(answer_, {})}, groups_.format()));
}

}  // namespace poolkv::master
