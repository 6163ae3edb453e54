// A link to a master carries frames, each a batch of these messages.
#pragma once

#include <variant>

#include "protocol/admin.h"
#include "protocol/fleet.h"
#include "protocol/shard.h"

namespace poolkv::protocol {

// An owner's first message on a link, repeated while it lacks a leader. It is told what this master
// leads, now and from then on.
struct Hello {
  RunSecret secret{};
};

// How far the link's round trip has lately stood above its best. Repeated until it is zero. Both
// sides keep their frames apart by it, and a master that is far slower than others leads less.
struct Pace {
  Duration delay{};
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
