#include "master/core/event_feed.h"

namespace poolkv::master {

namespace {

constexpr size_t kKeptEvents = 65'536;
constexpr Duration kRestForEachEvent = 1us;  // Several times what it takes to send one.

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
  Request latest{address};
  for (const protocol::EventCount& count : request.seen) {
    latest.seen[count.group] = count.events;
  }
  const std::lock_guard lock(mutex_);
  const auto place = place_of(address.link);
  (place != line_.end() ? *place : line_.emplace_back()) = std::move(latest);
}

std::optional<LinkId> EventFeed::admit_next(Time now) {
  const std::lock_guard lock(mutex_);
  if (line_.empty() || now < rests_until_) {
    return std::nullopt;
  }
  const auto [address, seen] = std::move(line_.front());
  line_.pop_front();
  rests_until_ = now + static_cast<int64_t>(latest_.size()) * kRestForEachEvent;
  for (size_t age = 0; age < latest_.size(); ++age) {
    const protocol::Event& event = latest_[(oldest_ + age) % kKeptEvents];
    if (const auto found = seen.find(event.group);
        found != seen.end() && event.sequence > found->second) {
      address.send(event);
    }
  }
  subscribers_[address.link] = address;
  return address.link;
}

void EventFeed::unsubscribe(LinkId link) {
  const std::lock_guard lock(mutex_);
  subscribers_.erase(link);
  if (const auto place = place_of(link); place != line_.end()) {
    line_.erase(place);
  }
}

std::deque<EventFeed::Request>::iterator EventFeed::place_of(LinkId link) {
  return std::ranges::find(line_, link, [](const Request& each) { return each.address.link; });
}

}  // namespace poolkv::master
