#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "master/core/lanes/doorbell.h"

namespace poolkv::master {

// Passes the events that this master applies on to subscribers, and keeps the latest for those
// that come back after a broken link. Any thread may call it.
class EventFeed {
 public:
  void publish(std::span<const protocol::Event> events);

  // To go through the kept events takes milliseconds, so links wait in line for that. One that
  // asks again meanwhile keeps its place, with its latest request.
  void subscribe(const Address& address, const protocol::Subscribe& request);
  void unsubscribe(LinkId link);
  // Sends the first in line what it has missed, unless the feed rests after the last. Returns it.
  std::optional<LinkId> admit_next(Time now);

 private:
  struct Request {
    Address address;
    std::map<GroupId, uint64_t> seen;
  };

  std::deque<Request>::iterator place_of(LinkId link);

  SpinningMutex mutex_;
  std::deque<Request> line_;
  Time rests_until_;
  std::map<LinkId, Address> subscribers_;
  std::vector<protocol::Event> latest_;  // A ring, once it is full.
  size_t oldest_ = 0;
};

}  // namespace poolkv::master
