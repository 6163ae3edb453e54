#pragma once

#include <functional>
#include <map>
#include <variant>

#include "protocol/admin.h"

namespace poolkv::admin {

// Events of one group that no master could supply any more.
struct Gap {
  GroupId group{};
  uint64_t events = 0;
};

// The masters have been formatted anew. Every value is gone, and events are numbered from 1 again.
struct Founding {};

using EventOrGap = std::variant<protocol::Event, Gap, Founding>;

// Merges what several replicas report into one stream, in which each group's events come once and
// in order, and none is left out in silence.
class EventMerger {
 public:
  using Sink = std::function<void(const EventOrGap&)>;

  explicit EventMerger(Sink sink) : sink_(std::move(sink)) {}

  // The first word about a group says where its stream starts.
  void on_count(const protocol::EventCount& count);
  void on_event(const protocol::Event& event);
  void on_founding(size_t shards);

  // Call at intervals. Gives up on events that stay missing, and is true if it is worth asking for
  // some again.
  bool review();

  protocol::Subscribe subscription() const;
  size_t groups() const { return groups_.size(); }

 private:
  struct Group {
    uint64_t told = 0;
    uint64_t known = 0;
    std::map<uint64_t, protocol::Event> early;
    int reviews_without_progress = 0;
  };

  Group& learn(GroupId id, uint64_t start, uint64_t known);
  void tell_those_due(Group& group);

  Sink sink_;
  std::map<GroupId, Group> groups_;
};

}  // namespace poolkv::admin
