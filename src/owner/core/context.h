#pragma once

#include "base/random.h"
#include "owner/core/alarms.h"
#include "owner/core/environment.h"
#include "owner/core/local_state.h"

namespace poolkv::owner {

// What the parts of the owner's core share.
struct Context : LocalState, Environment {
  Random random;
  Alarms alarms;
  protocol::OwnerReport counters;
};

}  // namespace poolkv::owner
