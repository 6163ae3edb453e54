#pragma once

#include <algorithm>

#include "owner/core/peers/fleet.h"
#include "owner/core/read/attempts.h"

namespace poolkv::owner {

// By how much a source would hold up a read: see Backlogs::delay. The least is chosen. One that is
// suspected has often only waited for a core, so it still comes before one that is far slower. But
// the longer it has failed to answer, the longer it is likely to.
inline Duration delay_at(const Fleet& fleet, Incarnation owner, uint64_t bytes, uint64_t share,
                         Duration cost_of_suspicion = kWaitsForASource.front()) {
  const Duration silence =
      std::clamp(fleet.known_silence(owner), cost_of_suspicion, kWaitsForASource.back());
  const Duration suspicion = !fleet.is_present(owner)    ? kWaitsForASource.back()
                             : fleet.is_suspected(owner) ? silence
                                                         : 0s;
  return suspicion + fleet.backlogs().delay(owner, bytes, share);
}

}  // namespace poolkv::owner
