#include "owner/core/alarms.h"

namespace poolkv::owner {

Alarms::Handle Alarms::set(Time when, std::function<void()> action) {
  const Key key{when, ++count_};
  pending_.emplace(key, Alarm{std::move(action)});
  return {this, key};
}

Alarms::Handle Alarms::set(const Deadline& deadline, std::function<void()> action) {
  const Key key{deadline.at, ++count_};
  pending_.emplace(key, Alarm{std::move(action), deadline});
  deadlines_.emplace(deadline.worker, deadline.request, key);
  return {this, key};
}

void Alarms::ring(Time now) {
  while (next() <= now) {
    remove(pending_.begin()->first)();
  }
}

void Alarms::ring_early(WorkerId worker, std::optional<protocol::RequestId> request) {
  while (true) {
    const auto first = deadlines_.lower_bound(
        {worker, request.value_or(protocol::RequestId{}), Key{Time::min(), 0}});
    if (first == deadlines_.end()) {
      return;
    }
    const auto [its_worker, its_request, key] = *first;
    if (its_worker != worker || its_request != request.value_or(its_request)) {
      return;
    }
    remove(key)();
  }
}

std::function<void()> Alarms::remove(Key key) {
  const auto entry = pending_.extract(key);
  if (!entry) {
    return {};
  }
  if (const std::optional<Deadline>& deadline = entry.mapped().deadline) {
    deadlines_.erase({deadline->worker, deadline->request, key});
  }
  return std::move(entry.mapped().action);
}

}  // namespace poolkv::owner
