#pragma once

#include <deque>

#include "admin/event_stream.h"

namespace poolkv::admin {

// The root commits a fence before the shards hear of it, and the fenced owner's leases run on for a
// while after that. This holds the event, and the root's later ones, back until they are over.
class FenceDelay {
 public:
  explicit FenceDelay(EventMerger::Sink sink) : sink_(std::move(sink)) {}

  void pass(const EventOrGap& item);
  void on_status(const protocol::MasterStatus& answer);
  // The former fleet has long given no lease, and will never say so.
  void on_founding() { release(LogIndex{UINT64_MAX}); }

 private:
  void release(LogIndex in_force);

  EventMerger::Sink sink_;
  std::deque<EventOrGap> held_;
  std::vector<protocol::MasterStatus> answers_;  // The latest of each master, while it is holding.
};

}  // namespace poolkv::admin
