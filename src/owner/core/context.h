#pragma once

#include "base/random.h"
#include "owner/core/alarms.h"
#include "owner/core/situation.h"
#include "owner/core/surroundings.h"

namespace poolkv::owner {

// What the parts of the owner's core share.
struct Context : Situation, Surroundings {
  Random random;
  Alarms alarms;
  protocol::OwnerReport counters;
};

}  // namespace poolkv::owner
