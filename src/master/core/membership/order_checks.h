// What is committed is applied again at every restart, so no order gets into a log unchecked.
#pragma once

#include "master/core/membership/fleet_state.h"

namespace poolkv::master {

// What is wrong with its form. Empty if nothing is.
std::string fault_of(const protocol::Order& order);

// Whether it would give groups that can work, in a fleet like the one that this master knows. An
// empty disk knows none.
bool is_sound(const protocol::Reset& reset, const FleetState::Facts& known);

}  // namespace poolkv::master
