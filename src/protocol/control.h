// A link to a master carries frames, each a batch of these messages.
#pragma once

#include <variant>

#include "protocol/admin.h"
#include "protocol/fleet.h"
#include "protocol/shard.h"

namespace poolkv::protocol {

// An owner's first message on a link, repeated while it lacks a leader. It is told what this master
// leads, now and from then on.
struct Hello {};

// The owner keeps its frames on this link this far apart, and the master may do likewise.
struct Pace {
  Duration gap{};
};

struct Leading {
  GroupId group{};
  Term term{};
  FleetId fleet{};
};

using ToMaster =
    std::variant<ShardRequest, Hello, Heartbeat, Register, AskStatus, Subscribe, Order, Pace>;
using FromMaster =
    std::variant<ShardReply, Leading, FleetUpdate, MasterStatus, Event, EventCount, OrderResult>;

}  // namespace poolkv::protocol
