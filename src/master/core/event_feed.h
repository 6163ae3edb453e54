#pragma once

#include <map>
#include <memory>

#include "master/core/frontend/link_queue.h"

namespace poolkv::master {

// Passes the events that this master applies on to subscribers, and keeps the latest for those
// that come back after a broken link. Any thread may call it.
class EventFeed {
 public:
  // A reset may yet turn out void, so its event is held until its group goes on: with another
  // event, or with this master as its leader.
  void publish(const protocol::Event& event);
  void confirm_reset(GroupId group);
  void forget_reset(GroupId group);
  bool holds_reset(GroupId group);

  void subscribe(LinkId link, std::shared_ptr<LinkQueue> queue, const protocol::Subscribe& request);
  void unsubscribe(LinkId link);

 private:
  void release_reset(GroupId group);
  void tell(const protocol::Event& event);

  SpinningMutex mutex_;
  std::map<GroupId, protocol::Event> held_resets_;
  std::map<LinkId, std::shared_ptr<LinkQueue>> subscribers_;
  std::vector<protocol::Event> latest_;  // A ring, once it is full.
  size_t oldest_ = 0;
};

}  // namespace poolkv::master
