#include "master/core/event_feed.h"

namespace poolkv::master {

namespace {

constexpr size_t kKeptEvents = 65'536;

}  // namespace

void EventFeed::publish(const protocol::Event& event, Outbox& outbox) {
  for (const LinkId link : subscribers_) {
    outbox.send_lazily(link, event);
  }
  if (latest_.size() == kKeptEvents) {
    latest_.pop_front();
  }
  latest_.push_back(event);
}

void EventFeed::subscribe(LinkId link, const protocol::Subscribe& request, Outbox& outbox) {
  subscribers_.insert(link);
  std::map<GroupId, uint64_t> seen;
  for (const protocol::EventCount& count : request.seen) {
    seen[count.group] = count.events;
  }
  for (const protocol::Event& event : latest_) {
    if (const auto found = seen.find(event.group);
        found != seen.end() && event.sequence > found->second) {
      outbox.send(link, event);
    }
  }
}

}  // namespace poolkv::master
