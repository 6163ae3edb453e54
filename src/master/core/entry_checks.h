// What the state machines need of an entry or a snapshot that another master sends. Whatever any
// release has committed passes, so these ask far less than a leader does of an order.
#pragma once

#include "master/core/membership/fleet_state.h"

namespace poolkv::master {

bool is_root_entry(ByteSpan entry);
bool is_shard_entry(ByteSpan entry);
bool can_be_restored(const FleetState::Facts& facts);

}  // namespace poolkv::master
