#pragma once

#include "base/clock.h"

namespace poolkv::protocol {

// The owner counts a serving lease from when it sent the renewal. The leader counts
// `with_drift(kServingLease)` from when it got it. Safety rests on this one; the rest cost time.
inline constexpr Duration kServingLease = 1s;

// How often an owner renews its serving leases and reports to the root.
inline constexpr Duration kRenewalInterval = 200ms;
// An owner that has not renewed for this long is named last as a source.
inline constexpr Duration kRenewalOverdue = kRenewalInterval * 3 / 2;

// A link between an owner and a master works while check-ins and their answers are no further apart
// than this. Any longer, and the owner could not keep a lease over it.
inline constexpr Duration kCheckInTimeout = kServingLease;
// Nor could it if each answer took this long, since the lease would end before the next one came.
inline constexpr Duration kLateAnswer = kServingLease - kRenewalInterval;

// A leader tells a value's holders of its reads no more often than this.
inline constexpr Duration kTouchInterval = 20ms;
// News of a read may be this long on its way, as it waits for other messages to ride with.
inline constexpr Duration kTouchUnderWay = 100ms;

// Whether a holder that has heard of no read for so long would be surprised by one.
constexpr bool is_cold(Duration unused_for) {
  return unused_for > 2 * kTouchUnderWay;
}

// An owner that has not reported for this long is silent, and is routed around.
inline constexpr Duration kSilentAfter = 1500ms;

// Its values are repaired once it has been silent for this much longer.
inline constexpr Duration kRepairAfter = 2s;
// Or this much, if its pool outlives it: its supervisor may be about to start it again.
inline constexpr Duration kRepairAfterCrash = 5s;
// Or this much, if it has announced a restart, or while its heir is reclaiming.
inline constexpr Duration kRepairAfterRestart = 60s;

// How long a copy waits to hear of its put before it asks the shard to decide against it.
inline constexpr Duration kPlacementLease = 8s;

// An owner sends a pin for only so long after it has asked for room in the quota.
inline constexpr Duration kPinGrantLasts = 3s;
// The root keeps that room until a link that carried the pin has delivered it, or has ended.
inline constexpr Duration kPinGrantRemembered = 8s;

}  // namespace poolkv::protocol
