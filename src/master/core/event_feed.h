#pragma once

#include <map>
#include <memory>

#include "master/core/frontend/link_queue.h"

namespace poolkv::master {

// Passes the events that this master applies on to subscribers, and keeps the latest for those
// that come back after a broken link. Any thread may call it.
class EventFeed {
 public:
  void publish(const protocol::Event& event);

  void subscribe(LinkId link, std::shared_ptr<LinkQueue> queue, const protocol::Subscribe& request);
  void unsubscribe(LinkId link);

 private:
  SpinningMutex mutex_;
  std::map<LinkId, std::shared_ptr<LinkQueue>> subscribers_;
  std::vector<protocol::Event> latest_;  // A ring, once it is full.
  size_t oldest_ = 0;
};

}  // namespace poolkv::master
