#pragma once

#include "admin/event_stream.h"
#include "admin/session.h"

namespace poolkv::admin {

struct EventListener {
  EventMerger::Sink take;
  // Called after each burst. The following ends once it is false.
  std::function<bool()> flush;
  // Every group's stream has begun, or can be heard again.
  std::function<void()> on_following;
  // Some group has been out of hearing for a while, and why.
  std::function<void(const std::string&)> on_trouble;
};

// Follows a fleet's masters through their restarts and moves, a change of the credentials, and a
// new founding. Fails only if no master answers at the start.
Result<> follow_events(const Access& access, const EventListener& listener);

}  // namespace poolkv::admin
