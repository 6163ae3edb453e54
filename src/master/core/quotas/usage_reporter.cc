#include "master/core/quotas/usage_reporter.h"

#include "base/format_mark.h"

namespace poolkv::master {
namespace {

// Answers share their link with the logs. With 48 shards, 100 namespaces fit ten times a second.
constexpr Duration kRestPerByte = 2us;

}  // namespace

void UsageReporter::on_asked(MasterId asker, const AskUsage& question, Time now) {
  if (!answer_.shards.empty() || now < rests_until_) {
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

void UsageReporter::poll(Time now) {
  std::erase_if(answer_.shards, [&](const auto& each) { return !shards_.contains(each.shard); });
  const auto has_counted = [&](const auto& each) { return shards_.at(each.shard).has_counted(); };
  if (answer_.shards.empty() || !std::ranges::all_of(answer_.shards, has_counted)) {
    return;
  }
  for (auto& [id, by_namespace] : answer_.shards) {
    shards_.at(id).add_usage(by_namespace);
  }
  Bytes note = encode_marked(MasterNote{std::exchange(answer_, {})}, groups_.format());
  rests_until_ = now + std::ssize(note) * kRestPerByte;
  groups_.send_note(asker_, std::move(note));
}

}  // namespace poolkv::master
