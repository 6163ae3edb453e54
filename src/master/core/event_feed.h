#pragma once

#include <deque>
#include <map>
#include <set>

#include "master/core/outbox.h"

namespace poolkv::master {

// Passes the events that this master applies on to subscribers, and keeps the latest for those
// that come back after a broken link.
class EventFeed {
 public:
  void publish(const protocol::Event& event, Outbox& outbox);
  void subscribe(LinkId link, const protocol::Subscribe& request, Outbox& outbox);
  void unsubscribe(LinkId link) { subscribers_.erase(link); }

 private:
  std::set<LinkId> subscribers_;
  std::deque<protocol::Event> latest_;
};

}  // namespace poolkv::master
