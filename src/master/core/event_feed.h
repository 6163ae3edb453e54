#pragma once

#include <map>
#include <span>

#include "master/core/lanes/doorbell.h"

namespace poolkv::master {

// Passes the events that this master applies on to subscribers, and keeps the latest for those
// that come back after a broken link. Any thread may call it.
class EventFeed {
 public:
  void publish(std::span<const protocol::Event> events);

  void subscribe(const Address& address, const protocol::Subscribe& request);
  void unsubscribe(LinkId link);

 private:
  SpinningMutex mutex_;
  std::map<LinkId, Address> subscribers_;
  std::vector<protocol::Event> latest_;  // A ring, once it is full.
  size_t oldest_ = 0;
};

}  // namespace poolkv::master
