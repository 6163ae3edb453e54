// What the root's leader has heard from each member. None of it is replicated, so a new leader
// begins with nothing.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "protocol/fleet.h"

namespace poolkv::master {

struct Watch {
  std::optional<Time> last_heard;
  protocol::Heartbeat heartbeat;
  LinkId link{};  // By which that came.
  uint64_t heartbeats = 0;
  absl::btree_map<protocol::NamespaceId, protocol::NamespaceReads> reads;
  Time stamp;  // The one that the owner has yet to echo.
  // The latest stamp that it has echoed. A heartbeat may have lain in a queue, so only this proves
  // that the owner ran at some time.
  std::optional<Time> ran_after;
  Time proposed_until;  // Its health has just been proposed; give that time to apply.
  Time pool_proposed_until;
};

using Watches = absl::btree_map<Incarnation, Watch>;

}  // namespace poolkv::master
