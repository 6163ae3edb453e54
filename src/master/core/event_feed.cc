#include "master/core/event_feed.h"

namespace poolkv::master {

namespace {

constexpr size_t kKeptEvents = 65'536;

}  // namespace

void EventFeed::publish(std::span<const protocol::Event> events) {
  const std::lock_guard lock(mutex_);
  for (const protocol::Event& event : events) {
    for (const auto& [link, address] : subscribers_) {
      address.send(event, Urgency::kLazy);
    }
    if (latest_.size() < kKeptEvents) {
      latest_.push_back(event);
    } else {
      latest_[oldest_] = event;
      oldest_ = (oldest_ + 1) % kKeptEvents;
      __builtin_prefetch(&latest_[(oldest_ + 4) % kKeptEvents]);
    }
  }
}

void EventFeed::subscribe(const Address& address, const protocol::Subscribe& request) {
  std::map<GroupId, uint64_t> seen;
  for (const protocol::EventCount& count : request.seen) {
    seen[count.group] = count.events;
  }
  const std::lock_guard lock(mutex_);
  for (size_t age = 0; age < latest_.size(); ++age) {
    const protocol::Event& event = latest_[(oldest_ + age) % kKeptEvents];
    if (const auto found = seen.find(event.group);
        found != seen.end() && event.sequence > found->second) {
      address.send(event);
    }
  }
  subscribers_[address.link] = address;
}

void EventFeed::unsubscribe(LinkId link) {
  const std::lock_guard lock(mutex_);
  subscribers_.erase(link);
}

}  // namespace poolkv::master
