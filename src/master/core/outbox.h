#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "master/core/frontend/link_queue.h"

namespace poolkv::master {

// The links' queues by their ids, for the consensus thread. Messages to any other id are dropped.
class Outbox {
 public:
  void open(LinkId link, std::shared_ptr<LinkQueue> queue) { queues_[link] = std::move(queue); }
  void close(LinkId link) { queues_.erase(link); }

  std::shared_ptr<LinkQueue> queue(LinkId link) const { return queues_.at(link); }

  void send(LinkId link, const protocol::FromMaster& message) {
    if (const auto found = queues_.find(link); found != queues_.end()) {
      found->second->send(message);
    }
  }

 private:
  absl::flat_hash_map<LinkId, std::shared_ptr<LinkQueue>> queues_;
};

}  // namespace poolkv::master
