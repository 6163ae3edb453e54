#pragma once

#include <memory>
#include <span>

#include "master/core/frontend/link_queue.h"

namespace poolkv::master {

// What a link thread has read and not served yet.
struct Request {
  std::shared_ptr<LinkQueue> link;
  std::variant<protocol::ShardRequest, protocol::QuorumLookup, protocol::Ping> message;
};

// All for one shard, and so none of them a Ping.
using Requests = std::span<const Request* const>;

}  // namespace poolkv::master
