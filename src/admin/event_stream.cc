#include "admin/event_stream.h"

namespace poolkv::admin {
namespace {

constexpr int kReviewsBeforeAskingAgain = 2;
constexpr int kReviewsBeforeGivingUp = 10;

}  // namespace

void EventMerger::on_count(const protocol::EventCount& count) {
  learn(count.group, count.events, count.events);
}

void EventMerger::on_event(const protocol::Event& event) {
  Group& group = learn(event.group, event.sequence - 1, event.sequence);
  if (event.kind == protocol::EventKind::kReset && event.sequence > group.told) {
    // It ends every value, so whatever is missing from before it no longer matters.
    group.told = event.sequence - 1;
    group.early.erase(group.early.begin(), group.early.lower_bound(event.sequence));
  }
  if (event.sequence > group.told) {
    group.early.emplace(event.sequence, event);
    tell_those_due(group);
  }
}

void EventMerger::on_founding(size_t shards) {
  sink_(Founding{});
  groups_.clear();
  for (size_t group = 0; group <= shards; ++group) {
    learn(static_cast<GroupId>(group), 0, 0);
  }
}

bool EventMerger::review() {
  bool ask_again = false;
  for (auto& [id, group] : groups_) {
    if (group.told == group.known) {
      continue;
    }
    ask_again = ++group.reviews_without_progress == kReviewsBeforeAskingAgain || ask_again;
    if (group.reviews_without_progress >= kReviewsBeforeGivingUp) {
      const uint64_t last_lost = group.early.empty() ? group.known : group.early.begin()->first - 1;
      sink_(Gap{id, last_lost - group.told});
      group.told = last_lost;
      group.reviews_without_progress = 0;
      tell_those_due(group);
    }
  }
  return ask_again;
}

protocol::Subscribe EventMerger::subscription() const {
  protocol::Subscribe request;
  for (const auto& [id, group] : groups_) {
    request.seen.push_back({id, group.told});
  }
  return request;
}

EventMerger::Group& EventMerger::learn(GroupId id, uint64_t start, uint64_t known) {
  Group& group = groups_.try_emplace(id, Group{.told = start}).first->second;
  group.known = std::max(group.known, known);
  return group;
}

void EventMerger::tell_those_due(Group& group) {
  while (const auto next = group.early.extract(group.told + 1)) {
    sink_(next.mapped());
    ++group.told;
    group.reviews_without_progress = 0;
  }
}

}  // namespace poolkv::admin
